# A default of `current_setting` stored what a later row sets

- **Found by** a review of the fix for [defaults and the time zone](defaults-of-earlier-rows-go-by-a-time-zone-that-a-later-row-sets.md).
- **How it showed.** Functions in VALUES changed a user's setting, and every row's default stored its last value.
- **Cause.** Only a default that depends on a time setting was computed in its turn.
- **Fix.** So is one that calls `current_setting`. A function with a SET statement counts as changing settings, unless it has an UPDATE too.
- **Test.** The regression of this name.
- **Cost.** Such an INSERT is bound once more for each of those defaults that precedes a call.
