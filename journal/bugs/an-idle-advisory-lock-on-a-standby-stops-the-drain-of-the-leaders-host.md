# An idle advisory lock on a standby stopped the drain of the leader's host

- **How it showed.** `drain` waited until the session let go of its lock or was terminated.
- **Cause.** Advisory locks were in one leader's memory alone.
- **Fix.** A term ends by sealing its lock table. During a drain, the next leader asks for that table's advisory locks before it serves, and each coordinator claims its sessions' as it opens its link. Sending them before the handover was rejected, since a handover that fails leaves a stale copy.
- **Tests.** The reproduction; `advisory_locks_pass_from_each_drained_leader_to_the_next`; `a_sealed_table_names_its_advisory_locks_and_grants_them_to_nobody`.
- **Cost.** A new call and two advisory fields, from cluster version 3. Below it the drain still waits. An election during a drain takes up to 3 s longer if the draining coordinator is silent. Locks that nobody claims stay for up to 10 s.
