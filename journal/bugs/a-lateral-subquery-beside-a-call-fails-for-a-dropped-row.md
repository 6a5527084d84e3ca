# A LATERAL subquery beside a call failed for a dropped row

- **Seen:** By an independent review. In `t, LATERAL (SELECT nextval('s'), (SELECT ...)) d`, the subquery failed with 21000 or 22012 for a row of `t` that a later join or an IN drops. PostgreSQL answers. So did 220bd883, but for some forms with a plain `nextval`.
- **Cause:** `postpone` moved no subquery past a projection that has a volatile call. And [another fix](a-lateral-query-draws-once-left-of-a-volatile-subquery.md) kept it from moving one out of a list
  whose calls are made beforehand, since the subquery might take the list's only outer column along.
- **Fix:** In an exact plan, a subquery that is not volatile, and that no call reads, now leaves such a list. The list is given again the outer columns that it loses, so it still draws for each outer row. No format changes.
- **Test:** `regressions/a-lateral-subquery-beside-a-call-fails-for-a-dropped-row.sql`.
- **Cost:** Such a subquery also raises no error for a row that is dropped after the item has been run, where PostgreSQL raises it.
- **Still open:** [Some forms of a subquery in one expression with the call, or beneath a left join](a-lateral-call-that-reads-a-subquery-fails-for-a-dropped-row.md).
