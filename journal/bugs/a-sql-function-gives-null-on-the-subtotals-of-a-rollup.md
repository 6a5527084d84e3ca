# A SQL function gave NULL on the subtotals of a ROLLUP

- **Found by** a review of an earlier fix, and 240 variants of its suspicion.
- **How it showed.** `label(region)` was NULL under `ROLLUP (region, coalesce(region, 'Total'))`, if the body computed that same expression in a FROM item or a WITH query. A plain `ROLLUP (region)` was right in every variant.
- **Cause.** Such a body was flattened to an expression, which then passed for the other key. PostgreSQL inlines only a bare select list. Likewise, two parameters that were given one column were one key within the body.
- **Fix.** A call of any other body is sealed, and so is computed from its arguments. A repeated argument gets a column of its own.
- **Tests.** `calls_under_rollup.sql`.
- **Cost.** None.
