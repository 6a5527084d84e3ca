# A run-time filter let hidden rows past a policy with NOT EXISTS

- **Found by** an independent test of the close.
- **How it showed.** In a plain join, a role's cast was computed for hidden rows, and its error quoted their values.
- **Cause.** The join's filter thinned the policy's list of hidden keys, while the table's scan left the filter out. It is the cause of [half groups](a-run-time-filter-makes-half-groups-that-divide-by-zero.md) too.
- **Fix.** The same, in `planner/src/phantoms.rs`. Where rows are hidden, whatever is not leakproof counts as able to fail.
- **Tests.** The reproduction of this name.
- **Cost.** Beneath such an expression, a higher join's filter no longer thins a policy's subquery.
