# A function could not read an external table that logs its errors

- **Seen:** By an independent review. With `LOG ERRORS`, a query of the table in an interpreted function gave 42809, "is not a log of rejected rows".
- **Cause:** The interpreter first binds a query by itself, and took the cluster to have one segment. A log must lie on all of them, so it seemed wrong.
- **Fix:** The interpreter is told the number of segments.
  A second review found that a STABLE function then failed with XX000, since its caller's view was from before the transaction's first lock. The view is now given the transaction.
- **Test:** `external::a_function_reads_an_external_table_that_logs_its_errors`.
- **Cost:** None.
