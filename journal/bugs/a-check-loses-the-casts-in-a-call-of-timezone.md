# A check loses the casts in a call of timezone (open)

- **Seen:** While [mending the same for `btrim`](a-check-loses-the-casts-in-a-call-of-btrim.md). Once a date `c` is a timestamp, a check on `timezone('Asia/Tokyo', c)` converts the other way than PostgreSQL's. A plain call of `overlay` or `"position"` fails the ALTER with 42883 if a varchar becomes no string.
- **Also:** A plain call of `substring` or `btrim` takes bytes once a varchar is a `bytea`, where PostgreSQL goes on casting to text. A TRIM that has no meaning for the new type is accepted as a plain call. And `bool(c)` fails the ALTER with 42846 for 42883, since it is bound as a cast.
- **Cause:** PostgreSQL keeps the casts of a plain call, and drops those of AT TIME ZONE, OVERLAY ... PLACING and POSITION ... IN. Both are stored alike here, and are read as the latter, which is commoner.
- **Why it stays:** Reading both as plain calls would move the error to AT TIME ZONE. Storing the two apart would change the stored text of checks, by which a partition's check is known for its table's, so one written before an upgrade would no longer match one written after it.
- **Test:** `definitions/a-check-loses-the-casts-in-a-call-of-timezone.sql`, an expected failure.
