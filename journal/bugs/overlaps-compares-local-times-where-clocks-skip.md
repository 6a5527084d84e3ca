# OVERLAPS compared local times where clocks skip

- **Seen:** In Pacific/Apia, which had no 30 December 2011, that date and the next did not overlap. A date and `interval '24 hours'` ended at midnight on a day of 23 hours, and a quoted time beside dates lost its time of day.
- **Cause:** Each period was ordered and added up in its own types, and only the comparisons converted them. PostgreSQL converts all four operands first, and has no OVERLAPS of dates.
- **Fix:** So does `Binder::overlaps`.
- **Test:** `regressions/overlaps-compares-local-times-where-clocks-skip.sql`.
- **Cost:** Dates are cast to `timestamptz`. A join on OVERLAPS is still a range join.
