# A constant key of a rollup is NULL inside other expressions (open)

- **Seen:** By an independent review. Under `GROUP BY ROLLUP (1 + 1), n`, `CASE WHEN 1 + 1 = 2 THEN n ELSE 0.125 END` is 0.125 in the subtotals, and `n` in PostgreSQL 15.
- **Cause:** PostgreSQL folds constants before it looks for keys in an expression, and takes no constant for a key. `Grouped::replacement` makes that exception only for a literal.
- **Not done:** No fix has been built. To pass over every immutable expression without columns is not enough. The binder has by then made literals of values such as `current_user`, which PostgreSQL does not fold, and a window's key must still be matched. Both agree today.
- **Test:** `wrong/a-constant-key-of-a-rollup-is-null-inside-other-expressions.sql`, an expected failure.
