# A table made from a query folded no call

- **Seen:** `CASE WHEN lower('A') = 'a' THEN price ELSE 0 END` made a `numeric` column, where PostgreSQL makes `numeric(10,2)`.
- **Cause:** A bound call does not tell whether PostgreSQL takes it for immutable, and [folding every call](table-made-from-a-query-loses-rare-modifiers.md) invented scales.
- **Fix:** `sql/src/modifiers.rs` listed the common functions of text and numbers that are immutable in every form. [The list has since been replaced.](table-made-from-a-query-folds-only-common-calls.md)
- **Test:** `regressions/table-made-from-a-query-folds-no-call.sql`, and `type_modifiers.sql`.
- **Cost:** None.
