# A function was called before the effects to its left

**How it showed:** It saw an old `currval` or setting, and ran before its advisory lock was granted.

**Cause:** The session makes interpreted calls before the statement runs.

**Fix:** It first makes the calls to their left that use a sequence, a setting or an advisory lock (`routine/earlier_effects.rs`).

**Test:** `counted_calls.sql`, which demands answers where the reproduction would accept a refusal.

**Cost:** One more small query and binding for each such call.

**Left:** in VALUES of several rows, the defaults are still computed after the interpreted calls.
