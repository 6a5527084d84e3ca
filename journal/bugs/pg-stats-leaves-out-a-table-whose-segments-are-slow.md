# pg_stats left out a table whose segments were slow

- **Seen:** `rights::statistics_do_not_tell_what_was_deleted_before_a_grant` failed once, at a load of about 150: `pg_stats` had no row for its table. That run kept no logs. Pausing the segments gives the same.
- **Cause:** The view gathered statistics as the planner does, which gives up after 5 s, or as soon as a host is suspected.
- **Fix:** The view asks again, for up to 30 s. The test that failed is unchanged.
- **Test:** `failover/pg-stats-leaves-out-a-table-whose-segments-are-slow.py`.
- **Cost:** While none of a table's segments answers, a read of `pg_stats` takes 30 s or more, and then [fails](pg-stats-leaves-out-a-table-whose-segments-stay-silent.md).
