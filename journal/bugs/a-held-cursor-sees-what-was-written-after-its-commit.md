# A held cursor saw what was written after its commit

- **Found by** a review of the fix of [volatile calls in cursors](../volatile-calls-in-cursors.md). No release had it.
- **How it showed.** A cursor WITH HOLD, or a loop that commits, gave balances of later transactions, or failed with 42P01 on a table that the commit had dropped.
- **Cause.** The end of the transaction only noted that the rows were stale. The next fetch computed them, on its own view.
- **Fix.** They are computed before the transaction ends. A loop leaves its rows with the session while its body runs, so a COMMIT in a procedure that it calls reaches them too.
- **Tests.** The regression script of this name, and `volatile_calls_computed_again.sql`.
- **Cost.** That COMMIT takes the time, and fails if a row does, as in PostgreSQL.
- **Since.** [A refusal](../volatile-calls-in-cursors.md) has replaced this, with tests of its own.
