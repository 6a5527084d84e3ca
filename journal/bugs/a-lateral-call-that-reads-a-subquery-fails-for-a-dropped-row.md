# A LATERAL call that reads a subquery fails for a dropped row (open)

- **Mended:** [Most forms](a-lateral-call-fails-for-a-row-that-has-no-partner.md), by asking first whether a row has a partner.
- **Seen:** In `t, LATERAL (SELECT random() + (SELECT ...)) d`, the subquery still fails for a row of `t` that a later join or an IN drops, if the other side has a LIMIT or can fail, the join is written as an outer one or has no equality,
  or the statement has an effect or a subquery that moves a sequence. PostgreSQL answers, when it chooses to make that join first.
- **Cause:** The other side is read twice, so it must give the same rows and raise no error. And a statement with such effects is never planned a second time.
- **Tried:** [Postponing the subquery](a-lateral-subquery-beside-a-call-fails-for-a-dropped-row.md) cannot mend these. The call would have to wait too, and a join that multiplies rows would then repeat it.
  Asking for a partner beneath a RIGHT JOIN too made 11 of 400 generated queries answer where PostgreSQL fails, and was undone. Storing the other side has not been tried.
- **Test:** `queries/a-lateral-call-that-reads-a-subquery-fails-for-a-dropped-row.sql`, an expected failure.
