# A constant key of a rollup was NULL inside other expressions

- **Seen:** By an independent review. Under `GROUP BY ROLLUP (1 + 1), n`, `CASE WHEN 1 + 1 = 2 THEN n ELSE 0.125 END` was 0.125 in the subtotals, and `n` in PostgreSQL 15.
- **Cause:** PostgreSQL folds constants before it looks for keys in an expression, and takes no constant for a key. `Grouped::replacement` made that exception only for a literal.
- **Fix:** As it binds an output or a key, the binder notes whether PostgreSQL surely folds it: it is immutable, has no columns, and holds no user's function and no value such as `current_user`. Such a key stands only for a whole output, sort key or key of a window.
- **Test:** `wrong/a-constant-key-of-a-rollup-is-null-inside-other-expressions.sql`.
- **Cost:** A parameter or variable counts as a constant, as in PostgreSQL's custom plans and not its generic ones. [Other keys without columns](bug-a-rollup-mistakes-which-of-its-keys-are-constants.md) are as they were.
