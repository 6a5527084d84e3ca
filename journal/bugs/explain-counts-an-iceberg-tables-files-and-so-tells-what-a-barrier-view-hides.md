# EXPLAIN counts an Iceberg table's files, and so tells what a barrier view hides

**Found by** an independent test.

**How it showed.** Twenty EXPLAINs gave the exact pay of a hidden row.

**Cause.** `Files` was printed whatever was hidden, and the reader's conditions prune by the bounds of all rows. The files' sizes also chose joins, and the remaining deletes decided whether there was an anti join.

**Fix.** If a query has hidden rows, the count is left out, the scan is planned as a large one, and each kind of equality delete in the snapshot gets its join. Pruning stays.

**Test.** `crates/cli/tests/bugs/rights/explain-counts-an-iceberg-tables-files-and-so-tells-what-a-barrier-view-hides.py`

**Cost.** A small external table behind a barrier is not broadcast. All manifests of deletes are read.
