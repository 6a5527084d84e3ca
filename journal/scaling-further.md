# Where a query's time goes on 192 segments

This follows [small motions](small-motions.md), which gained little.

## The table broadcast

A dimension's join table is built once, on one segment, and [sent packed](../crates/executor/src/operators/join/packed/mod.rs). On 32 cores, 48 hosts with 480 million
events of `kestrel` answered 28,081 queries an hour without it, and 31,718 and 33,972 with it.
