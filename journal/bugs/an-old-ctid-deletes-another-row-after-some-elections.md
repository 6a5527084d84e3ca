# An old `ctid` deleted another row after some elections

- **Found by** a reading of the docs, which admitted it, and then a reproduction.
- **How it showed.** A leader gave out 37 million aliases. Thirteen elections later a new session had one of them for another block, accepted the old `ctid` of row 1, and deleted row 2.
- **Cause.** The count of aliases was not stored. Each term began at a place of its own, and the count wrapped at 2³⁰.
- **Fix.** The coordinators' log counts the aliases that leaders have reserved, and none is given out twice. Once they are used up, a `ctid` is shown whole. [The design](../ctid.md#never-twice) has the options.
- **Tests.** The reproduction of this name, which now ends at its first step, as aliases no longer follow from the term. `sessions/ctid-aliases-go-back-after-a-restart-or-a-rollback.py` checks an election, a restart, a rollback and a follower. The test in `coordinator/src/tid_aliases.rs` uses up all the numbers. No test does that to a running cluster.
- **Cost.** A command and a field of version 5. A read that shows a new block sometimes waits for an entry of the log: a term's first does, and in the end one in 65,536. At version 4 the log cannot hold the count, so the fault remains there.
