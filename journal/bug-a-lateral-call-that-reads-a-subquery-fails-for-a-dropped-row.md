# A LATERAL call that reads a subquery fails for a dropped row (open)

- **Seen:** In `t, LATERAL (SELECT random() + (SELECT ...)) d`, the subquery fails for a row of `t` that a later join or an IN drops. PostgreSQL answers, when it chooses to make that join first.
  So it is with a subquery beside the call in a LEFT JOIN LATERAL, or in an item with ORDER BY and LIMIT. Some of the last gave every outer row the same values before, and so were right if only one row was left.
- **Cause:** The joins are made in their written order.
- **Tried:** [Postponing the subquery](bug-a-lateral-subquery-beside-a-call-fails-for-a-dropped-row.md) mended the other forms, and cannot mend these. The call would have to wait too, and a join that multiplies rows would then repeat it.
  And `postpone` carries nothing out of the right side of a left join. The join that drops the rows would have to be made before the LATERAL item, which has not been tried.
- **Test:** `promise/a-lateral-call-that-reads-a-subquery-fails-for-a-dropped-row.sql`, an expected failure.
