# Failures around a coordinator's move

A coordinator that moves begins with an empty log. `declare-lost` lets two coordinators go on without the third, which is safe only if every commit is on two of today's three.
A [reproduction](bugs/declare-lost-after-a-coordinators-move-destroys-acknowledged-commits.md) showed commits that were on the leader and the old process alone, and a truthful declaration destroyed them.

## What was chosen

1. **The old process helps to acknowledge nothing after its move's entry.** If a standby that stays fails, it is sent the log as far as that entry. A new leader that has only the old process beside it tells the hosts of the move without serving. The old process itself hands over if it wins an election.
2. **So a log can be judged by itself.** Hosts know only of committed moves. A log that has each known move has all that the old processes acknowledged, and one that lacks a move is short. No coordinator joins with a short one.
3. **The old folder is read back.** Its host sends that log to any coordinator that asks. So the cluster serves every commit even if the leader never returns.
4. **A process that takes over by a declaration skips 64 terms.** The old side may have held elections that it cannot hear of.

`protocol::Rejoin` decides 2 to 4, and `tests/simulation/coordinator_moves.rs` runs it among processes that each have a log. That model states rule 1 rather than running its code. It loses an entry when 1, 2 or 4 is left out.

## What lost

| Option | Why not |
| --- | --- |
| Wait if the predecessor's report is later than both logs | The report is in the old host's memory, and is given to one process only. A restart of either host brings the loss back, and a leader that is really gone stops the cluster for good. It is kept only for an old host of an earlier build. |
| Read the old folder, without rule 1 | The layout does not say which host that is. If one is silent, nobody can tell whether it matters. |
| Never count the old process once the move is in the log | One death in the middle of a move would stop the cluster. |
| Skip terms at every declared join of a coordinator that has ever moved | This was the first version. The simulation lost an entry in 31 of 300,000 seeds: the old side was given a declaration too, skipped as far, and won the same term. With only the new side skipping, once, 600,000 seeds passed. |
| Refuse a short log even when all three answer | After a restore that missed a host, only a leader can name that host. No later log can be overwritten then. |

## What is left

The skip is a margin, not a proof: the old side would have to hold 64 elections while neither of its hosts learns of the move.
A leader of an earlier build still counts the old process after the move. Rule 3 then saves those commits, unless the old host is silent too.
If the leader's disk and the old folder are both destroyed before a third has the move, the cluster waits, and must be restored from the archive.
