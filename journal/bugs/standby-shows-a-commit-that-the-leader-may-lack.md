# A standby showed a commit that the leader might lack

- **Seen:** An [independent review](../sessions-on-every-coordinator.md) found that reads could go back in time. Random faults had not shown it.
- **Cause:** `LeaderHandle::snapshot` pinned whatever the standby's own log had applied, and that can be ahead of the leader's.
- **Fix:** A standby whose snapshot is later than the commit that the leader named waits until the leader has applied it too. That was 6ab1cfab, so build 220bd883 has it.
- **Test:** The reproduction of this name, which came later. It holds the leader's replies back.
- **Cost:** One more call to the leader for such a snapshot.
