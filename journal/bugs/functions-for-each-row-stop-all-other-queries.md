# Functions for each row stop all other queries

- **Seen:** Four queries that called a PL/pgSQL function for each row stopped even `SELECT 1` on their coordinator.
- **Cause:** Workers changed tasks only between batches. Besides, admission took such a query for a short one, so enough of them filled the short lane.
- **Fix:** [Preemption](../preemption.md). Admission counts 10 µs for each call. The limit of 60 s on one call has gone, since a call now ends with its query.
- **Test:** The reproduction of this name, and `sharing/hundreds-of-long-statements-stop-the-others.py`.
  Two faults of the first version have `a_query_may_wait_for_a_turn_though_the_whole_pool_is_lent` and `a_long_statement_never_stops_offering_its_threads_place`.
- **Cost:** A query with over 2,500 calls waits in the long lane.
