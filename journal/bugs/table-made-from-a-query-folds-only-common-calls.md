# A table made from a query folded only common calls

- **Seen:** `CASE WHEN sqrt(4) = 2 THEN price ELSE 0 END` made a `numeric` column, where PostgreSQL makes `numeric(10,2)`. So did a condition with a user's IMMUTABLE function, a computed cast or `||`.
- **Cause:** [Only a list of functions was folded](table-made-from-a-query-folds-no-call.md).
- **Fix:** The list is gone. Each overload says whether PostgreSQL declares it stable, `is_immutable_cast` says so of casts, and the evaluator folds the rest. The binder counts the stable values that it turns into constants itself, such as `current_user`. CREATE TABLE AS calls an IMMUTABLE SQL function with constant arguments first, where it used to inline it.
- **Test:** The reproduction, and `folded_conditions.sql`. Once, 898 calls, operators and casts from PostgreSQL's catalog were each put in a condition, and all columns agreed.
- **Cost:** None.
- **What failed:** At first every such call was made first, and each has the statement bound again. An independent review found that 1,500 of them in a VALUES list timed out. A body that folds by itself is inlined as before.
  A second review found the same for a body that is only stable, such as `to_char`. So a call is now made first only within a CASE or COALESCE, where it can change a column. Thousands of those are still slow.
