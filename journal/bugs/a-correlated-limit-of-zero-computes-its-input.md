# A correlated LIMIT 0 computed its input

- **Seen:** The fuzzer's seed 91000000 timed out, after more than a billion rows. PostgreSQL answered at once.
- **Cause:** Decorrelation turned the limit into a filter on `row_number()` before anything had seen that it wants no rows. Its input was then joined with every outer value.
- **Fix:** The limit is kept beneath that window too, where it becomes an empty input like any other `LIMIT 0`.
- **Test:** `limits_of_no_rows.sql`. Three of its statements timed out.
- **Cost:** None.
