# The stddev of ordinary numerics overflowed

`n·Σx² − (Σx)²` was worked out in 38 digits, at twice the places of the values. So it failed with 22003 on a few thousand epochs, or was rounded and gave equal values a spread.

The sums are now integers of any length (`expr/src/functions/power_sums.rs`), and only the result is rounded, to PostgreSQL's places. The tests are the reproduction and `long_numerics.sql`.
`smallint`, `integer` and numerics of up to 9 digits keep the old, quicker way, which cannot overflow below four billion rows in a group.

It costs speed for wider types, which was not measured. **Format:** `AggregateFunction::PowerSums`, since version 3, and the functions `(power_sums)` and `(spread)`. Below that the old way is used.
During a rolling upgrade from 220bd883, a variance of such a type fails on the hosts that are not yet upgraded.
