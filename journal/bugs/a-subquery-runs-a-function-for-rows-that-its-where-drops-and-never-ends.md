# A subquery ran a function for rows that its WHERE drops, and never ended

Found by an independent test of queries. `(SELECT max(halvings(size)) FROM item WHERE item.id = slot.id)` hung on an item without a slot.

- **Cause.** A speculative subquery is computed for all inner rows, and relies on an error to learn that it should not have been.
- **Fix.** A statement whose subqueries have an `EndlessLoop` ([Hazards](../hazards.md)) is exact from the start.
- **Test.** The reproduction of this name, and `needless_rows.sql`.
- **Cost.** Those subqueries are joined to their domain first. A running total of such a function is added up anew for each outer row, as in PostgreSQL: over 100,000 rows of one key it took under 3 s before, and now does not end within that.
