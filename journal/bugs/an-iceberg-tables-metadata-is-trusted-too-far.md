# An Iceberg table's metadata is trusted too far

**Found by** an independent test.

**How it showed.** A manifest list that was cut between two blocks lost rows without an error. Whoever wrote the metadata could show any Parquet file that the cluster could read.

**Cause.** An Avro file has no end marker, and any path in a bucket of the cluster was followed.

**Fix.** The list's counts of files must reach the totals in the snapshot's summary. Files must lie in the table's own folder, or in one that the external table names after it. A summary without totals proves nothing, and nor is a changed byte found that leaves the counts as they were.

**Test.** `crates/cli/tests/bugs/loads/an-iceberg-tables-metadata-is-trusted-too-far.py`

**Cost.** A table with files elsewhere, as after `add_files`, must be created again with those folders. Both that and the check need cluster version 7.
