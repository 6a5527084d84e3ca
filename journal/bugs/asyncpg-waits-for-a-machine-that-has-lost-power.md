# asyncpg waits for a machine that has lost power (open)

- **Seen:** With only the printed DSN, asyncpg still waits after a minute in which all its packets are dropped, for a result or for its statement to arrive. JDBC does so in a large write.
- **Cause:** A dead machine sends nothing, and neither driver takes a limit on that wait from a DSN.
- **Why it stays:** [No fix is possible](suspicions-neighbours.md) in a server. [deploy.md](../../docs/deploy.md#sessions-and-coordinators) says what to set on the client.
- **Test:** `failover/asyncpg-waits-for-a-machine-that-has-lost-power.py`, an expected failure. libpq must give up beside it, with the same DSN. JDBC's write is not staged.
