# A subquery over no rows was drawn once for all outer rows

- **Seen:** An independent review. `(SELECT nextval('s') WHERE NOT EXISTS (SELECT FROM t i WHERE i.id = o.id LIMIT 0))` gave every outer row the same value. 220bd883 did not.
- **Cause:** Filters are now sunk before exact subqueries are planned. That also folds empty inputs, and so took away the subquery's only outer column.
- **Fix:** If a volatile subquery has lost its correlation so, the plan is decorrelated as it was written. The empty input is folded afterwards.
- **Test:** `regressions/a-subquery-over-no-rows-is-drawn-once-for-all-outer-rows.sql`.
- **Cost:** A copy of each plan that has a volatile correlated subquery. In the rare plan that is kept as written, filters are sunk only after decorrelation, as in 220bd883.
