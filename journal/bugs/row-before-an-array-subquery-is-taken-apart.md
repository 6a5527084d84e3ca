# A row before an array subquery was taken apart

- **Seen:** `(a, b) = ANY (ARRAY(SELECT row(a, b) ...))` gave 42601, and the same with two columns was accepted.
- **Cause:** It was bound as `= ANY (SELECT ...)`, where a row stands for its fields.
- **Fix:** There it is one value, which is compared as a record.
- **Test:** `arrays.sql`.
- **Cost:** None.
