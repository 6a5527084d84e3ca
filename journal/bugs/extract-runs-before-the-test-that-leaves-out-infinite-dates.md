# extract ran before the test that leaves out infinite dates

**How it showed:** `isfinite(d) AND extract(year FROM d) = 2024` could fail with 0A000.

**Cause:** `extract` was declared unable to fail.

**Fix:** It is so only for the fields that cycle, such as the month.

**Test:** The reproduction.

**Cost:** `extract` of a year or an epoch is no longer moved ahead of filters and joins.
