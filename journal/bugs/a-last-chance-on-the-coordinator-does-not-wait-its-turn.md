# A last chance on the coordinator did not wait its turn

- **Seen:** By an independent review. A query that needs no segment got 53200 if others kept the permit for second chances for 30 s. Before [that wait was bounded](a-second-chance-waits-for-ever-behind-an-endless-query.md), it was answered.
- **Cause:** Its last chance, like its second, went on without the permit after 15 s.
- **Fix:** A last chance waits for the permit, as one that uses segments waits for half of the pool. That wait is no bug: the query has twice been refused with less, it can be cancelled, and far smaller queries and loads pass it.
- **Test:** The reproduction of this name. Its first query tells its attempts apart by `gp_stat_queries`, since `nextval` gives each the same values.
