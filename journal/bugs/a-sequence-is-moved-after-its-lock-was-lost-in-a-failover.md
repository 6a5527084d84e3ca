# A sequence was moved after its lock was lost in a failover

**Showed.** A statement that began under an advisory lock or LOCK TABLE, and was still running when the leader was lost, made its `setval` or `nextval` under the next leader. Another session could have the lock by then.
The statement then failed, but no rollback undoes that. All six pairs of lock and call showed it.

**Cause.** Locks are checked when a statement begins and when it commits. `use_sequence` went to whichever leader there was.

**Fix.** Each request carries a `LockFence` for the session's writer and for its holder of advisory locks, and is sent only over a link that has those locks, or has inherited them in a drain. Otherwise it gets `40001`.
On the leader, it takes its turn at the sequence before it looks whether its link has ended. So whoever gets the locks next has a later turn. It works at every cluster version, since nothing new is sent.

**The other calls that may reach a later leader.** Snapshots, admission and routes change nothing, and a read that is run again keeps the snapshot that it took under the lock. VACUUM and CLUSTER change no row.
Locks, fresh ids and commits were already bound to their link. A change of layout is sent once, straight after a check. [An export](an-export-is-published-after-its-lock-was-lost-in-a-failover.md) had the same bug.

**Test.** The reproduction. **Cost.** None.
