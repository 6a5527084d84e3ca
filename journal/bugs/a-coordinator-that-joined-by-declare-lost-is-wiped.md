# A coordinator that joined by `declare-lost` was wiped, and a commit was lost

**Showed.** It was found by reading, and then staged. A standby moves while the leader is paused, and joins once that is declared lost. It and the third commit a view. Then its disk is wiped, the third dies, and the paused one wakes.
The wiped one joined with the woken one's log. Even with the third back, no client could then log in.

**Cause.** The first process after a move may join on the word of one peer and of the host that it left, if both say that no other process has asked. That is sound only if every process that joins has asked two of those three.
One that joined on a declaration had asked one.

**The first fix** had it ask the old host too. That left the case in which the old host is silent as well, which was thought too unlikely to mend. Staged with real processes, it lost the view at once,
after a false `declare-lost` of each of the two. The protocol's simulation cannot stage it, since there Raft is one log that never forgets.

**The second fix** asks the one party that sees every process of a generation: the host that starts them. It tells only its first child that it is the first, and only if a leader had confirmed to this very host process a layout from before the move.
It trusts no disk, since a wiped host also sees the move arrive. Nothing is stored or sent for this. The price: if the new host restarts during a move and a peer dies too, an operator is needed.

**A second way to lose** was found by reading, and not staged. If the old process still runs beside the one that is declared lost, those two are a majority, and so are the new process and the third.
So where a coordinator has moved and no leader answers, `declare-lost` now refuses while any other host is silent, unless `--old-hosts-too` says the same of those.

**What was weighed.**

| Option | Why not |
| --- | --- |
| Wait for the old host, with no way round | A dead host is the usual reason for a move, so the cluster could stop for good. |
| A time limit on the old host's report | That host may learn of the move late. |
| Let the declared side jump far ahead in terms | The other side may have applied entries that are then cut off. |
| Never count the old process once a move is in the log | One death in the middle of a move would stop the cluster. |

**What is left.** Nothing can tell two of three coordinators that are cut off together from two that are dead. A declaration that is false of both can still split the cluster.
One more case was read, and not staged. The third fails during a move, the leader and the old process commit, and the leader is truly lost before the new process has joined. A declaration then drops those commits, though the old folder has them.
That was later [reproduced and mended](declare-lost-after-a-coordinators-move-destroys-acknowledged-commits.md).

**Tests.** `layout/a-coordinator-that-joined-by-declare-lost-is-wiped-and-a-commit-is-lost.py` and `layout/a-declaration-that-is-false-of-two-hosts-loses-a-commit.py`.
