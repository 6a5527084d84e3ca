# Concurrent DDL passed the limit on the catalog

**Seen.** Fourteen transactions committed 105 MB of views together, and a standby could not rejoin.

**Cause.** Each was checked against the applied catalog alone.

**Fix.** `Room` in `raft/bounds.rs` reserves what a commit adds until it is applied or rejected, for every limit, a role's temporary objects included.

**Test.** The reproduction.

**Cost.** Near a limit, a commit may be refused for room that another reserved and then did not use.
