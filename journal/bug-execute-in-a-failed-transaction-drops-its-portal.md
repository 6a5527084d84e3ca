# An Execute in a failed transaction drops its portal (open)

**Shows.** An Execute that is refused with 25P02 drops its portal, so it gives 34000 after ROLLBACK TO. PostgreSQL keeps a portal that is older than the savepoint.

**Likely cause.** Any error of an Execute ends the portal, even if it never began to run.

**History.** The build before the recent fixes was wrong here too. No fix has been tried.

**Test.** `promise/execute-in-a-failed-transaction-drops-its-portal.py`, an expected failure.
