# Decorrelation read twice what differs each time

**How it showed:** A correlated `count(*)` was NULL.

**Cause:** Groupings of numerics and live views were taken to give the same rows each time.

**Fix:** `is_repeatable` now refuses keys, extremes and recursive unions that choose among spellings, and system relations. Those are stored once. That replaces the domain's own narrower test.

**Test:** The reproduction.

**Cost:** Their rows are stored.
