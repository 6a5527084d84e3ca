# A coordinator that joined by `declare-lost` was wiped, and a commit was lost

**Showed.** It was found by reading, and then staged. A standby moves while the leader is paused, and joins once that is declared lost. It and the third commit a view. Then its disk is wiped, the third dies, and the paused one wakes.
The wiped one joined with the woken one's log. Even with the third back, no client could then log in.

**Cause.** The first process after a move may join on the word of one peer and of the host that it left, if both say that no other process has asked. That is sound only if every process that joins has asked two of those three.
One that joined on a declaration had asked one.

**Fix.** It now asks the old host too, and a host remembers who asked even before it has a report to give. The wiped one then waits for the third.

**What was weighed.** The old host may be silent as well. To wait for it would stop for good a cluster whose coordinator was moving off a dead host, which is the usual reason for a move.
A time limit on the old host's report fails if that host learns of the move late. So a declaration covers a silent old host too, as `docs/deploy.md` says. A loss still needs that promise to be false of two hosts at once, and then a wiped disk and a third host down.

**Test.** `layout/a-coordinator-that-joined-by-declare-lost-is-wiped-and-a-commit-is-lost.py`.
