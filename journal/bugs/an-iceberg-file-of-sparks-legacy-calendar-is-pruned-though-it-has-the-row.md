# An Iceberg file of Spark's legacy calendar is pruned though it has the row

**Found by** an independent test.

**How it showed.** `SELECT *` showed 0001-01-01, and a condition on that date found nothing.

**Cause.** The values were rebased, and the manifest's bounds were not.

**Fix.** An Iceberg table's files are never rebased, as in Iceberg's own readers. Bounds, partitions and equality deletes then all mean the same days.

**Test.** `crates/cli/tests/bugs/loads/an-iceberg-file-of-sparks-legacy-calendar-is-pruned-though-it-has-the-row.py`

**Cost.** Dates before 1582 in such files move by some days, to what the table's writer shows.
