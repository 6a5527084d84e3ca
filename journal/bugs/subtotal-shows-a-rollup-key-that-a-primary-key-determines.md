# A subtotal showed a ROLLUP key that a primary key determines

- **Seen:** Under `GROUP BY id, ROLLUP (name::text)`, with `name` a `varchar`, `lower(name)` had a value in the subtotals. Under `GROUP BY lower(name::text)` it gave 42803.
- **Cause:** A `varchar` is taken as `text` without a cast, so the `name` inside `lower` looked like a bare one.
- **Fix:** If a key has such a cast, those that PostgreSQL would add are written out before keys are matched (`expr::spell_casts_to_text`).
- **Test:** The reproduction, and `grouping_by_keys.sql`.
- **Cost:** None.
