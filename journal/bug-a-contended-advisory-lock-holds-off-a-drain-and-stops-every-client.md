# A contended advisory lock holds off a drain, and stops every client

**Open.**

**Shows.** While jobs take turns under a session's advisory lock, a drain of the leader's host does not end, though no job holds the lock for a second. Half of the time, every new transaction waits,
and each wait is longer than the last. Build 220bd883 pauses in the same way. An independent review found it.

**Cause.** The pause of `coordinator/src/drain.rs` keeps the holder from its next statement, even its unlock, and waits for the sessions that are inside `pg_advisory_lock`. It can only run out.
Those sessions then count in `TransactionAges` as long transactions that ended, and so raise the next pause's limit by half, without bound.

**Why it stays.** No fix has been tried. A pause could let the holders go on while any session waits for an advisory lock. Meanwhile, stop such jobs for the drain, or have them use `pg_advisory_xact_lock`.

**Test.** The reproduction.
