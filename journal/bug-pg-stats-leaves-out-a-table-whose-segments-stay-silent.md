# pg_stats leaves out a table whose segments stay silent (open)

- **Seen:** By an independent review of [the fix for slow segments](bug-pg-stats-leaves-out-a-table-whose-segments-are-slow.md). With every segment paused, the view gives no row and no error after 30 s.
- **Cause:** When its wait runs out, the view treats the table as one without statistics.
- **Not done:** It should fail with 57P03, and name a segment. That has not been tried.
- **Test:** `wrong/pg-stats-leaves-out-a-table-whose-segments-stay-silent.py`, an expected failure.
