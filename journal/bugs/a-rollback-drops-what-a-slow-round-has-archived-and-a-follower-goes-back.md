# A rollback dropped what a slow round then archived

- **Found by** an independent test of the operator's tools.
- **How it showed.** It began while a load was still being sent. `backup` then confirmed that load, a follower showed it, and the rollback dropped it.
- **Cause.** A round asked only at its start whether the cluster was being rolled back.
- **Fix.** A rollback waits for the round, and keeps out the next until it has begun.
- **Test.** The reproduction of this name.
- **Cost.** On a slow link it begins later.
