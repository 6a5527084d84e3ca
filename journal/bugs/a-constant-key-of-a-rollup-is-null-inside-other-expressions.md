# A constant key of a rollup is NULL inside other expressions (open)

- **Seen:** By an independent review. Under `GROUP BY ROLLUP (1 + 1), n`, `CASE WHEN 1 + 1 = 2 THEN n ELSE 0.125 END` is 0.125 in the subtotals, and `n` in PostgreSQL 15.
- **Cause:** PostgreSQL folds constants before it looks for keys in an expression, and takes no constant for a key. `Grouped::replacement` makes that exception only for a literal.
- **Tried:** A fix was built and undone. The binder noted each key that is immutable, has no columns, and holds no user's function and no value such as `current_user`. Such a key stood only for a whole output, sort key or key of a window.
- **What failed:** The binder has by then made literals of arguments, variables and parameters too. PostgreSQL does not fold them in the body of a SQL function that it does not inline, or in a generic plan. An independent review found that `GROUP BY CUBE (a + 1, n) HAVING a + 1 IS NOT NULL` in such a function then kept subtotals that PostgreSQL drops. That was right before, and is no rarer than the bug.
- **Test:** `wrong/a-constant-key-of-a-rollup-is-null-inside-other-expressions.sql`, an expected failure.
