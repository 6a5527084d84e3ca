# Defaults of earlier rows go by a time zone that a later row sets (open)

- **Found by** the work on [changes of zone within a statement](a-changed-time-zone-reaches-the-expressions-to-its-left.md), which left this case.
- **How it shows.** `INSERT INTO booked (office) VALUES (1), (go_east())` stores the day in Tokyo as the first row's default. PostgreSQL stores the day in UTC.
- **Cause.** The defaults of several rows are left to the plan, which runs after the session has made every call.
- **Tried.** Computing what stands to the left of such a call first. That mended written values, and the defaults of a single row.
- **Left to try.** Spell the omitted defaults out in each row if a value may change a setting, or refuse the statement with 0A000 once one has.
- **Test.** `routines/defaults-of-earlier-rows-go-by-a-time-zone-that-a-later-row-sets.py`, an expected failure.
