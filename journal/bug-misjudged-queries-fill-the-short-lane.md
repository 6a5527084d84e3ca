# Misjudged queries fill the short lane

- **Seen:** 300 joins of six small tables, each estimated as short, slept for minutes. About 270 were admitted, and every other query of a table then waited until they ended. Cancels and `pg_stat_activity` still work.
- **Cause:** A query that overstays leaves the short lane only while the long lane has memory for it. In the end the minimums of such queries are the whole pool.
- **Open.** Keeping more memory back does not help: a misjudged query looks like a short one when it arrives, and would take that too. Admission must take a promise back, by stopping a query and running it again in the long lane, which not every statement allows.
  Ending the admission once the segments have reported would help only queries that are slow on their coordinator, and a drain relies on the same lease.
- **Test:** The reproduction of this name.
