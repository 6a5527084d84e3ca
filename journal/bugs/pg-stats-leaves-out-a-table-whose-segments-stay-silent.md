# pg_stats left out a table whose segments stayed silent

- **Seen:** By an independent review of [the fix for slow segments](pg-stats-leaves-out-a-table-whose-segments-are-slow.md). With every segment paused, the view gave no row and no error after 30 s.
  It did so at once if the only segments with rows were down, and a superuser then saw no row even after they had come back.
- **Cause:** When its wait ran out, the view treated the table as one without statistics. And segments without rows stood in for the others, as did stale statistics of an empty table.
- **Fix:** A table counts as empty only if every segment says so. After 30 s the view asks each segment by itself, and fails with 57P03, naming one that does not answer.
- **Tests:** `failover/pg-stats-leaves-out-a-table-whose-segments-stay-silent.py` and `failover/pg-stats-leaves-out-a-table-whose-rows-are-on-a-lost-segment.py`.
- **Cost:** While both copies of a segment are down, a read of `pg_stats` that covers an empty table may fail, after 35 s. Each plan meanwhile asks about such a table again, and takes it for one of unknown size.
  That takes no time once the segment is known to be down. While one is up but silent, such plans wait up to 5 s each, in turn.
- **The other views:** Those of sizes fail with 57P03 already, and `reltuples` says "unknown". Those of sessions and queries leave out a silent process, as their manual says. `pg_dump` 15 does not read `pg_stats`.
