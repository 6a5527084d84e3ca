# Long queries that overlap held off a drain for ever

- **How it showed.** Found by reading: with queries of over ten minutes, some snapshot was always older than the last sort.
- **Cause.** Background sorts rested for only ten minutes at a time.
- **Fix.** Each rest is twice as long as the last.
- **Tests.** `overlapping_queries_of_hours_do_not_hold_off_a_switchover_for_ever`.
- **Cost.** Ordered tables stay unsorted for longer while a switchover waits.
