# A contended advisory lock held off a drain, and stopped every client

**Showed.** While jobs took turns under a session's advisory lock, a drain of the leader's host did not end, though no job held the lock for a second. Half of the time, every new transaction waited,
and each wait was longer than the last. Build 220bd883 pauses in the same way. An independent review found it.

**Cause.** The pause of `coordinator/src/drain.rs` kept the holder from its next statement, even its unlock, and waited for the sessions that were inside `pg_advisory_lock`. It could only run out.
Those sessions then counted in `TransactionAges` as long transactions that ended, and so raised the next pause's limit by half, without bound.

**Fix.** Each time that the leader renews the pause, it names the holders for whose advisory locks somebody waits. Each gets a pass for one transaction. So the queue empties, and nobody joins it.
Letting every holder go on would not do: jobs that also keep a lock of their own would queue again for ever. The leader hands over only after a renewal that gave no pass and found no transaction.
Locks are granted and handed over as before.

**Cost.** The advisory field `PauseClients.passes`, from cluster version 3. Below it, a drain still waits while a standby's session holds an advisory lock, and a pause ends as soon as one does.
A holder that has sent nothing since the last handover is known to its coordinator by its old id, and waits out one pause.

**Tests.** The reproduction of this name, `upgrades/a-contended-advisory-lock-of-any-kind-holds-off-a-drain.py`, and `a_pass_admits_its_own_client_once_and_lapses_with_the_next_passes`.
