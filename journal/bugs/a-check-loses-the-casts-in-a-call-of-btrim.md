# A check lost the casts in a call of btrim

- **Seen:** While [keeping the casts of a column's old type](a-check-forgets-the-casts-of-its-columns-old-type.md). With a varchar's `CHECK (btrim(code) <> '')`, making `code` an integer failed with 42883. And once a date was a timestamp, a check on `date(c)` passed rows that PostgreSQL refuses.
- **Cause:** PostgreSQL keeps the cast to text in `btrim(code)`, and drops it in `TRIM(code)`, where it fails as well. Both are stored alike here, and were read as the latter. It also drops `date(c)` while `c` is a date, and here the call stayed.
- **Fix:** The ALTER drops a call that casts a value to its own type. If the check has no meaning with TRIM and SUBSTRING, it reads those as the plain calls that `pg_get_constraintdef` shows.
- **What failed:** Reading them as plain calls always. An independent review found that a column which became a `bytea` was then checked as text under SUBSTRING ... FROM, so other rows passed than in PostgreSQL.
- **Test:** `regressions/a-check-loses-the-casts-in-a-call-of-btrim.sql`.
- **Cost:** No format changes. A check that was written with TRIM or SUBSTRING ... FROM can now keep its casts too, so the ALTER succeeds where PostgreSQL gives 42883. The check then means what it does there as a plain call.
- **What is left:** [A plain call of `timezone`](a-check-loses-the-casts-in-a-call-of-timezone.md).
