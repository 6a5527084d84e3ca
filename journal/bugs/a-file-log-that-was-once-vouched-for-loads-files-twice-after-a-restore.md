# A file log that was once vouched for loads files twice after a restore

It is open.

- **Found by** a review of the fix of logs that are restored alone.
- **How it shows.** Files are loaded again if the log's `storages` had been set to `''` before the moment, or if its table was once restored to the same moment.
- **Cause.** Old entries pass for a vouching of this restore, and restores are told apart only by their moments.
- **Left to try.** Record when each restore was made, and count only a later vouching.
- **Test.** The reproduction of this name.
