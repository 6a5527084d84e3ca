# A handler hid a missing setting, and skipped its block's work

**How it showed.** `SET LOCAL random_page_cost = 1.1` failed with 42704, `WHEN OTHERS` caught that, and the call succeeded without its INSERT. So did `point(1, 2)`, `xmin`, and a FETCH from a FOR loop's cursor. An independent test of sessions found it.

**Cause.** What Ledgerline lacks was reported with the code of a user's mistake. And a FOR loop kept its cursor out of the variable.

**Fix.** PostgreSQL 15's other settings, and the functions of its `pg_proc` that a call with NULL arguments found missing, give 0A000, which no handler catches. Those that implement operators are not listed.
A missing `xmin` keeps 42703, since the binder tries a variable of that name after that error, but no handler catches it. A loop's cursor is in its variable, and cannot be closed before the loop ends.

**Test.** The reproduction, and `loops_over_cursors.sql`. **Cost.** None.
