# A restored majority answered as of the backup

**Seen.** Three hosts of four were restored and the fourth started late. After 5 s the cluster answered without the later commits, and acknowledged new ones.

**Cause.** `Witnesses::review` settled for more than half of the hosts after 5 s.

**Fix.** A log that no two running coordinators speak for is vouched for only when every host has answered or been excused. `declare-lost` now takes a host without a coordinator too. That excuse is kept in the memory of the leader that was asked, so no backup can hold it.

One failure must still need no operator. A standby that had rejoined a moment before the leader died had no continuity yet, and the 5 s had covered that. So a coordinator that rejoins by hearing from two with continuity has it at once, and `status` gives a standby the verdict before it shows it as up.

**Tests.** The reproduction; `a_host_that_is_declared_lost_is_waited_for_again_after_the_next_restart`; `a_failover_right_after_a_standby_has_restarted_needs_no_operator`. The simulation of the witnesses, and the test of a late host, relied on the 5 s, and now have an operator excuse the host.

**Cost.** Availability: a first start, or a start after two or more coordinators have restarted together, waits for every host. With one of them dead it needs an operator, each time. Format: the call `ExcuseHost`, and the advisory `InspectReply::has_continuity`.
