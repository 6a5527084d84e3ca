# A rollup's NULL reached what is not its key

- **Seen:** In an independent review of the fixes to grouping. Under `GROUP BY c, ROLLUP (c % 4)`, `(SELECT f(c % 4))` was called with NULL in the subtotals. Under `GROUP BY id, ROLLUP (d::bigint)`, `d + 5000000000` was NULL there, though the primary key determines `d`.
- **Cause:** A function's arguments were matched with the keys even inside a written subquery. A cast that an operator adds was told from the key only if its column was a key too.
- **Fix:** Only the calls of the grouped query itself are matched, and a determined column counts as a key.
- **Test:** `grouping_by_keys.sql`.
- **Cost:** None.
