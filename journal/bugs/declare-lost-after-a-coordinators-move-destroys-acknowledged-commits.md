# `declare-lost` after a coordinator's move destroyed acknowledged commits

**Found** by reading, and staged by an independent test of the operator's commands.

**Showed.** The standby that stays died during a move. After 25 s the leader and the old process committed the move and the writes behind it. The leader died, and was truthfully declared lost.
The new process copied the standby's short log, and the two elected a leader. When the old leader returned, its log was overwritten, and the cluster never served again.

**Cause.** The old process counted again without any limit, and a declared join dropped its report. Nothing checked that the log which was taken had the move at all. A leader that came back with an empty disk passed the same gap.

**Fix.** The old process helps to commit only as far as its move. No coordinator joins with a log that lacks a known move, and the old host sends the log from its folder. [The design](../failures-around-a-move.md) has the options.

**Tests.** The reproduction of this name; `layout/a-declared-join-ignores-the-log-that-a-moved-coordinator-left-behind.py`, in which the old host restarts and the leader never returns; and `coordinator_moves` in the protocol's simulation.

**Cost.** If a standby dies during a move, writes also wait for the new process to join, which takes a few seconds more. Once any coordinator has moved, each start replays the log once more. There is one new call, which a host of an earlier build refuses.
