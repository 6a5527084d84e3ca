# A follower fell behind sessions that drop staging tables

- **Found by:** a review of the fix of UNDROP on followers, which had caused it.
- **How it showed:** At 55 drops a second the lag grew without end. `promote` refused, and with `--accept-loss` gave up rows that the archive had.
- **Cause:** Each commit that dropped a table took a catch-up of its own.
- **Fix:** A follower that is behind merges a record's many drops, and the same commit bars their UNDROP. See [a follower's history](../a-followers-history.md).
- **Test:** `bugs/archive/a-follower-falls-behind-sessions-that-drop-staging-tables.py`, and `cluster/archive/followed_history.rs`.
- **Cost:** Those tables, and earlier ones of their names, must be cloned as of a moment or restored from the archive. As after a gap, `purge_history` on the promoted follower does not find them by name.
