# A rollup mistakes which of its keys are constants (open)

- **Seen:** In queries that were generated to check [a fix for computed constants, since undone](a-constant-key-of-a-rollup-is-null-inside-other-expressions.md). A key that is a subquery, or an immutable function of a user's over constants, is NULL inside other expressions of a subtotal, where PostgreSQL 15 keeps its value. A key that is bound to a literal is never NULL there, though PostgreSQL does not fold a value such as `'t'::regclass::text`. Nor is it NULL as a window's key.
- **Cause:** Binding replaces a call by its body and a session's value by a literal, and a literal inside an expression does not say where it came from.
- **Tried:** That fix noted for each whole output and key whether it is folded. It had to leave out these. Whether PostgreSQL folds a call depends on whether it inlines it, and to match a literal by its value would take every equal constant for the key.
- **Also:** PostgreSQL 15 drops a key without columns from ORDER BY and DISTINCT above grouping sets, though it is NULL in some rows. That mistake is not copied.
- **Test:** `wrong/a-rollup-mistakes-which-of-its-keys-are-constants.sql`, an expected failure.
