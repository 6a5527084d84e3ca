# A built-in function missed a table that its statement had made

**How it showed.** `SELECT make('t'), to_regclass('t')` gave NULL, and so did `pg_relation_size(m) FROM make('t') m`.
A write erred the other way: it took a new view after its calls, so a `to_regclass('t')` to the left of `make('t')` found the table.

**Cause.** The session makes a statement's calls before its plan runs, and the plan had one catalog for all its system functions.
PostgreSQL's read the catalog of the moment at which they are called.

| Option | Verdict |
| --- | --- |
| Refuse any statement that has both | It would rule out `CASE WHEN to_regclass('t') IS NULL THEN make('t') END` for good. |
| Give the plan the catalog after the calls | A function to the left of the call would find the table. |
| Refuse only a function that stands after such a call | Narrow, but a STABLE function's body would still miss the table. |
| Keep the system as it was before each call that changed a definition | Chosen. |

**Fix.** Such a call's result is `CallResult::Defining`. A system function that is bound before one carries its number, and asks that
state. Any other, in a called body too, asks the latest. Scans of `pg_class` keep the statement's snapshot, and a quoted name is
looked up before any call, both as in PostgreSQL.

**Test.** `regressions/a-built-in-function-misses-a-table-that-its-statement-has-made.sql`.

**Cost.** One more view of the transaction for each call that changes a definition. Nothing for any other statement.
