# Comparing the catalogs with PostgreSQL's

**The problem.** In PostgreSQL's and Cloudberry's regression SQL, 417 statements that read the catalogs gave other rows than PostgreSQL 15,
and 44 gave other types. The runner had once excused them all for naming a catalog, and that hid real faults: no dropped columns, no row types,
a forgotten UNLOGGED, and a NULL `attmissingval`. Yet two products cannot list the same built-in functions or give out the same oids.

**What was changed in Ledgerline.** Whatever describes a user's object is now as in PostgreSQL, and the catalogs have PostgreSQL's types.

- A row type has its relation's oid, and its array has that plus 2^30, so nothing is stored. Objects' ids therefore wrap at 2^30 and not 2^31.
  Setting the top bit instead would have given negative oids to clients that read them as signed.
- The first attempt named each array type on its own, and gave `t` and `_t` arrays of one name. They are now named in one pass, in the order of their oids.
- UNLOGGED is a new stored field, which changes the coordinators' format. Refusing the word would have broken loading scripts that work today.

**What the runner excludes, and why in this way** (`bench/compatibility/regression/catalogs.py`). A list of excused words or files is the shortest rule, but excuses the whole
statement, so it was not used. Each rule takes one thing out of both answers, and requires the rest to be equal:

| Taken out | How |
| --- | --- |
| The values of oids, and the numbers of temporary schemas | Each server's oids are replaced by the names that it gives them. |
| TOAST tables, frozen xids and an access method's handler | PostgreSQL is asked again with 0 in place of those three columns. |
| Whether a view is updatable | PostgreSQL's YES is read as NO, for views only. Saying YES would be false until Ledgerline can write through a view. |
| The spelling of a view's text | PostgreSQL makes a view from our text. It must have the columns and the plan of its own view. |
| Built-in objects | Both servers are asked again with every user's object dropped. The rows that those objects add or remove must be the same. |

The access method needed no rule: PostgreSQL is given one named `columnar`, which is its heap under another name. Reporting `heap` would have been a lie.

**A view's text.** We print USING as ON, drop the aliases of joins and write named windows in place, so that no rename can change the meaning. Matching
PostgreSQL's spelling would mean undoing that, so only ONLY, collations and needless labels were mended, and 128 statements are left to the rule.
Comparing EXPLAIN would prove too little, as it omits frames, the count of a LIMIT and the rows of VALUES. So the rule compares the executor's whole tree, from `debug_print_plan`.
By hand, it rejected each of nine texts with one wrong table, column, join, frame, limit, value or label. It also found that we printed POSIX as C.
One view with a named window has a tree that differs, and is still reported.

**What an independent review found.**

- In all 92 statements under the last rule, users' objects add no row, so nothing is compared. They now have a verdict that says so. Some are PostgreSQL's checks of its own catalogs,
  which ours fail: the signatures of our input and output functions are placeholders, and `oprcode` is 0.
- That rule would have taken a session's cursors and prepared statements for built in, and the clock's rule excused the text of any view that calls `now()`. Neither does now.
- The rule for sizes hid that a system view's size was NULL, and that the indexes of an unknown oid had the size 0.
- Dropping temporary relations tried each lock by polling it once. Tokio answers "pending" once a task has had its turn, so with 300 relations the loop never ended.

**Limits.** The last rule does not compare the order of rows, and would excuse a wrong function applied only to built-in objects' rows.
The older rules for sizes and statistics (89 statements) and for the clock (69) still go by words, and excuse all of a statement's rows.
