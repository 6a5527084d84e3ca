# A second chance waited for ever behind an endless query

- **Seen:** Beside [all the hogs](../../bench/robustness/crowd.py), queries of the close that had been refused memory once were queued until their timeouts, and the writer's COPY behind them. So was a superuser's look at `pg_stat_activity`.
- **Cause:** A second chance waited without a limit for half of the pool, or on a coordinator for the one permit, which an endless query held. No load or long query could pass one that lacked only memory.
- **Fix:** After 15 s a second chance runs with its ordinary minimum, and if that fails it has a last one, which waits its turn. A load, or a query that should end far sooner than those that hold the memory, passes one that must wait for them anyway.
- **Tests:** The reproduction of this name, and `a_large_query_that_waits_for_an_endless_one_lets_only_far_smaller_ones_pass`.
- **Cost:** A large query can wait a little longer, for those that passed it.
