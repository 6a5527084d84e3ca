# A correlated volatile subquery was shared between rows

**How it showed:** 300 rows got 1 or 3 values of `nextval` or `gen_random_uuid`.

**Cause:** Lifting computed it for each inner row, and the domain for each distinct outer value.

**Fix:** It is never lifted. The outer rows are numbered, the number joins the domain, and the domain is pushed beneath each volatile node (`decorrelate/volatile.rs`). Pruning keeps its outer columns, so that it stays correlated. In a replicated table, a volatile SET is computed after the delete.

**Test:** The reproduction, and `counted_calls.sql`.

**Cost:** The outer rows pass through one segment and are stored, and the subquery's work grows with their number, as in PostgreSQL.
