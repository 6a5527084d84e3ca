# A volatile function in a cursor missed what its own transaction wrote

**How it showed.** A loop fetched each order with the credit left, charged it, and spent 180 of 100. An independent test of routines found it.

**Cause.** A cursor's query runs ahead of its reader, with the function's query joined in on the cursor's view.

**Fix.** A result that is read on demand carries its basis: the tables that its volatile functions read, and the settings that it uses (`computed_ahead.rs`). A fetch after a change of one fails with 0A000, unless PostgreSQL would have computed that row before the change too.
Running the query again was not chosen, since rows without an order cannot be resumed. Other sessions' commits are not looked for.

**Test.** The reproduction, and `rows_computed_ahead.sql`. **Cost.** The check is by table, so a write to rows that the function would not have read is refused too.
