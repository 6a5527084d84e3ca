# A check loses the casts in a call of btrim (open)

- **Seen:** While [keeping the casts of a column's old type](bug-a-check-forgets-the-casts-of-its-columns-old-type.md). With a varchar's `CHECK (btrim(code) <> '')`, making `code` an integer fails with 42883. PostgreSQL accepts it. Release 0.2 fails too.
- **Cause:** PostgreSQL keeps the cast to text in `btrim(code)`, and drops it in `TRIM(code)`, where it fails as well. Both are stored alike here, and are read as the latter. So it is for `ltrim`, `rtrim`, `substring`, `position`, `overlay` and `timezone`.
  And PostgreSQL drops `date(c)` while `c` is a date. Here it stays, so once `c` is a timestamp the check passes rows that PostgreSQL refuses.
- **Not done:** No fix has been tried. To follow PostgreSQL for both, a stored check would have to tell the two spellings apart.
- **Test:** `promise/a-check-loses-the-casts-in-a-call-of-btrim.sql`, an expected failure.
