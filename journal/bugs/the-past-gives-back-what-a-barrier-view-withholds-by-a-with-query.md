# The past gave back what a barrier view withholds by a WITH query

- **Found by:** an independent test of the fixes of the past and the audit.
- **How it showed:** A clerk who had left a department still read its pay under `ledgerline.as_of`.
- **Cause:** The gate counted how often a text names a table.
- **Fix:** An outline of the text also finds a WITH query that is read twice, and a window or HAVING beside a use of who asks outside the table's WHERE clause. Refusing every WITH and OVER would have refused sound reports.
- **Test:** `bugs/past/the-past-gives-back-what-a-barrier-view-withholds-by-a-with-query.py`, and `a_guard_of_one_table_is_refused_only_if_it_may_choose_a_row_by_another` in `cluster/undo/rights.rs`.
- **Cost:** It goes by words. A function that has a window and keeps `current_user` in a variable is refused too, and a subquery that only aggregates is not noticed.
