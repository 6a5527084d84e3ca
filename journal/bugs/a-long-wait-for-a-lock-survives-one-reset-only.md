# A long wait for a lock survived only one reset

- **How it showed.** Found by reading: a second reset of the connection, more than 25 s after the first, gave 40001.
- **Cause.** The patience for retries ran from the first fault.
- **Fix.** It begins again after a request that had been waiting.
- **Tests.** `bugs/failover/a-long-wait-survives-one-reset-only.py`.
- **Cost.** None.
