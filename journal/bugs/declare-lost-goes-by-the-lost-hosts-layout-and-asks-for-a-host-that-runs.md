# `declare-lost` went by the lost host's layout

**Found** by an independent test of the operator's commands.

**Showed.** In a cluster made by `up`, the leader's host died when it alone had learned of a move to h3. `declare-lost` kept saying "start h3 first", and `status` hid the standby that was running.

**Cause.** Both took the latest layout in any host's folder, though the running hosts had not acted on it.

**Fix.** They go by the folders of the hosts that are running, if any is (`ClusterFolder::open_as_running`).

**Test.** The reproduction of this name. **Cost.** None.
