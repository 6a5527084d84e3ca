# A check forgot the casts of its column's old type

- **Seen:** By an independent review. Once a numeric `weight` was made an integer, `CHECK (weight / 2 <= 2)` divided integers and admitted 5, which PostgreSQL refuses. A varchar's `code < '5'` came to compare numbers, and `weight <= '9.5'` failed the ALTER with 22P02.
- **Cause:** PostgreSQL prints the check with every implied cast, and reads that for the new type. A stored check here has only the casts that were written.
- **Fix:** The ALTER writes those casts into the checks of the table and its partitions, wherever a changed column is an operand (`stored/implied_casts.rs`). They come from the operands' types and PostgreSQL's operators. The binder's own casts are no guide: it folds those of literals, and adds others, as between integers, which would pin a widened column to its old type. A check whose casts are the same for both types keeps its text.
- **Test:** `regressions/a-check-forgets-the-casts-of-its-columns-old-type.sql`.
- **Cost:** No format changes. A rewritten check shows its casts, with IN as `= ANY` and BETWEEN as two comparisons. A table that spells it the old way can still be attached, which PostgreSQL mostly refuses, but keeps that check as its own when the parent's is dropped. An ALTER now fails where it does in PostgreSQL, as for a text's `code < '5'` once `code` is an integer, or `codes <> '{}'` once an array has wider elements. A check whose column was changed by an earlier release stays as it is.
- **What is left:** [A plain call of `timezone`](a-check-loses-the-casts-in-a-call-of-timezone.md) is read as AT TIME ZONE, whose casts PostgreSQL drops.
