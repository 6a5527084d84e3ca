# A volatile ON left the copies of a replicated table with other rows

- **Found by** an independent test of writes.
- **How it showed.** After a MERGE with `random()` in ON, a join found no row on some segments and two on others.
- **Cause.** The planner kept only a volatile join's first input on one segment. A MERGE that may insert has its target second, so each copy tested ON by itself.
- **Fix.** The planner keeps the target on one segment too. The MERGE then finds the chosen rows in each copy by their values, as an UPDATE with a volatile subquery does.
- **Tests.** `a-merge-with-a-volatile-on-leaves-each-copy-of-a-replicated-table-with-other-rows.py`, and `sql/scripts/merge_into_copies.sql`.
- **Cost.** Such a MERGE sorts the table to number its rows.
