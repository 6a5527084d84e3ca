# A run-time filter made half groups that divided by zero

- **Found by** an independent test of the close.
- **How it showed.** A join to a grouped subquery failed with 22012 from `sum(amount) / sum(quantity)`, though no group had a zero.
- **Cause.** The join's filter went beneath the grouping. A scan may leave a filter out for some blocks, so an unwanted key kept only some of its rows. The join would have dropped that group, but the division came first. Windows and outer joins did the same.
- **Fix.** A filter that has passed an operator that can fail goes beneath no operator that could make such a row.
- **Tests.** `regressions/a-run-time-filter-makes-half-groups-that-divide-by-zero.sql`.
- **Cost.** Such a subquery is now computed for all keys. Means, and sums and products of numerics, do not count as able to fail, so a part of a group whose result needs over 38 digits can still give 22003 where the whole would not.
