# A LATERAL call failed for a row that has no partner

- **Seen:** In `t, LATERAL (SELECT random() + (SELECT ...)) d`, the subquery failed for a row of `t` that a later join or an IN drops. So it did in a LEFT JOIN LATERAL, and under the item's ORDER BY and LIMIT.
- **Cause:** The joins were made in their written order, and the subquery cannot wait without the call.
- **Fix:** When the statement is planned again after that error, the rows of `t` are first asked whether they pass the IN, or have a partner. See `joins_before_laterals.rs`. A statement that raises no error keeps its plan. No format changes.
- **Test:** `regressions/a-lateral-call-fails-for-a-row-that-has-no-partner.sql`. [Some forms](a-lateral-call-that-reads-a-subquery-fails-for-a-dropped-row.md) are still open.
- **Cost:** The second plan reads the join's other side twice. The values that the first drew for dropped rows are skipped. Where PostgreSQL chooses to make the join last, it fails and Ledgerline now answers.
