# A failover after a leap of the clocks erased history

- **Found by:** an independent test of recovery.
- **How it showed:** The clocks leapt eight days ahead. After one commit and a change of leader, a table dropped seconds before could not be brought back.
- **Cause:** How far history had aged was only in the leader's memory, and a new leader began at the last commit's date.
- **Fix:** From cluster version 5 the log has it. Below that, a new leader begins no later than when the oldest kept commit is due to expire, so history goes at ten times the pace instead of at once. That alone was no fix: it gives a young history no time.
- **Test:** `bugs/past/a-failover-after-a-leap-of-the-clocks-erases-history.py`.
- **Cost:** One small entry in the log every ten minutes, or as often as every five seconds if little history is kept.
