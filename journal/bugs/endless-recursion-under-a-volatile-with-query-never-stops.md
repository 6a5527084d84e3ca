# An endless recursion under a volatile WITH query never stopped

**How it showed:** `w AS (SELECT n, random() FROM r) SELECT * FROM w WHERE n % 2 = 0 LIMIT 3` ran for ever. It had answered before recursions [got tallies](../recursion-limits.md).

**Cause:** Every WITH query was taken for stored. A tally cannot count through a volatile call, so the recursion was not ended, but its rows were sorted to keep their order.

**Fix:** A WITH query with one scan is inlined later, so its rows stream, and it no longer calls for that sort.

**Test:** `queries/endless-recursion-under-a-volatile-with-query-never-stops.py`.
