# A long IN list is tested item by item against each Iceberg file

**Found by** an independent test.

**How it showed.** 20,000 ids among 2,000 files took 16 s, and went on after a cancel.

**Cause.** Each item was a test of its own, which decoded the file's bounds again. The pruning of plain folders also evaluated the whole list for each folder.

**Fix.** A column's equalities are one sorted set, with one binary search for each file. Any other OR of over 256 parts is weakened to such sets. Folders are evaluated in a batch. The thread that reads a manifest stops once its statement no longer awaits it.

**Test.** `crates/cli/tests/bugs/loads/a-long-in-list-is-tested-item-by-item-against-each-iceberg-file.py`

**Cost.** An OR of over 256 ranges prunes nothing.
