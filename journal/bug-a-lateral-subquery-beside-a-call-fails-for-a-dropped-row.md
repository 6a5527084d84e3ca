# A LATERAL subquery beside a call fails for a dropped row (open)

- **Seen:** By an independent review. In `t, LATERAL (SELECT nextval('s'), (SELECT ...)) d`, the subquery fails with 21000 or 22012 for a row of `t` that a later join or an IN drops. PostgreSQL answers. So did 220bd883, but for some forms with a plain `nextval`.
- **Cause:** For the operand of a CASE or the argument of a SQL function, [another fix](bug-a-lateral-query-draws-once-left-of-a-volatile-subquery.md) keeps `postpone` from moving the subquery above the join.
  That fix stays, since its bug gave many rows one value without any error. A plain `nextval` failed so before that fix, and was not traced.
- **Not done:** No fix has been tried. The join that drops the rows would have to be made before the LATERAL item.
- **Test:** `promise/a-lateral-subquery-beside-a-call-fails-for-a-dropped-row.sql`, an expected failure.
