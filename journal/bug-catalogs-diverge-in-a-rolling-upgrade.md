# The coordinators' catalogs diverged in a rolling upgrade

**Showed.** In an independent check, with a new leader and a standby of 220bd883, a table with its own column order was attached. After the
upgrade, the same INSERT stored its values in other columns through that standby. The fixes to partitions, views and foreign keys had caused this.

**Cause.** They added fields to the catalog within format version 2. The earlier build skips them, and keeps its state when it is upgraded.

**Fix.** Before it commits a change with such a field, a coordinator asks the other two whether they keep it, and fails with 55000 if one does not (`coordinator/src/later_fields.rs`).

**Tests.** `bench/robustness/mixed_builds.py OLD NEW`, which needs both programs and so is not among the tests. A unit test in `catalog/replay.rs` covers which changes are held back.

**Cost.** One more call for such DDL, or 2 s if a coordinator is frozen. During an upgrade from that build, such DDL is refused.

**Not mended.** A coordinator of the earlier build that is silent just then, or that is put back later, still skips the fields. And while any host runs it, the variance of a wide
type and an ON CONFLICT under a hint fail with XX001, since their plans have new variants. Release 0.1 has neither trouble, since its cluster version keeps
all of these off. The whole cure is to freeze version 2 as 220bd883 wrote it, and give these forms version 3.
