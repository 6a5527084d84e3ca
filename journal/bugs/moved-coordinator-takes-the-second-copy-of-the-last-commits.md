# A moved coordinator took the second copy of the last commits with it

**Seen.** An independent review slowed one standby's flushes to 2 s, moved the other standby, and then lost the leader's machine with its disk. Once an empty
machine had replaced it, every statement was refused: "the coordinators' log has lost commits".

**Cause.** A move asked only that the standby that stays answered. The last commits, and the move itself, had the leader and the moving standby for their majority.
The new process begins with an empty disk, so until it had copied the log they were on the leader's alone.

**Fix.** `raft/departure.rs`, which has the argument. The leader stops its log short for the standby that moves, and commits an empty entry, which therefore needs both
coordinators that stay. Only then does it propose the move. The old process counts for nothing later either, until it is fenced. A new leader that finds a move in its log,
and no fence yet, does the same before it serves.

**What was not chosen.** Waiting for the slow standby first leaves out the commits that are made meanwhile. Proposing the move without the empty entry would stop all commits
behind a disk that is already stuck, since an entry cannot be taken back. Withholding for ever would do the same if a disk stuck between the two. So that wait ends after 25 s,
and the move then commits as it used to. To lose a commit then takes two failures: that standby's, and the leader's disk.

**Tests.** The reproduction, two unit tests of what is withheld, and `layout/a-new-leader-commits-on-a-coordinator-that-is-about-to-move.py` for a new leader's part.
Staged by hand, and healthy afterwards: eight moves in a row; a move of a dead standby, and one through the standby that moves;
a standby whose flushes take 18 s; and the death of the leader or of either standby during each of the two entries.

**Review.** An independent review found that a peer's request to move a coordinator that does not exist now panicked its task, where it had been refused. It is refused again. SQL cannot ask for that.

**Cost.** A move takes one more entry, and commits go at the pace of the slower of the two that stay from then on. If that one cannot catch up in 10 s, commits have waited
that long, and the move is refused with 55000. A leader that is elected in the middle of a move waits up to 10 s for the other. No format changes.
[A death in the middle of a move](a-death-in-the-middle-of-a-coordinators-move-stops-the-cluster.md) still stops the cluster.
