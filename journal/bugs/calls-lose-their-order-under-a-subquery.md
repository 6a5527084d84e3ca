# Calls lost their order under a correlated subquery

- **Seen:** The fuzzer's seeds 27010013, 27020002 and 27020009. `nextval` over a sorted subquery numbered the rows in another order, if a subquery or a LATERAL item above it read a column computed after the sort.
- **Cause:** A subquery's domain is read from the lowest part of the plan that has its columns, and that part may be stored. It lay between the calls and their sort, and stored rows keep no order.
- **Fix:** `domain::source_of` does not look beneath such calls unless it can also go beneath their sort.
- **Test:** `sorted_calls_under_subqueries.sql`.
- **Cost:** The numbered rows are stored whole.
