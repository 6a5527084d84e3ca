# Bounds in milliseconds prune an Iceberg file that has the row

**Found by** an independent test.

**How it showed.** After `add_files` of Iceberg 1.6.1, `WHERE ts > '2024-01-01'` missed a row of March 2024.

**Cause.** That writer gives bounds in the file's unit, and the manifest does not name it.

**Fix.** In a table that has a name mapping, a bound that could be in milliseconds or nanoseconds is widened to cover each reading. The test also has further cases of lists, deletes and barriers.

**Test.** `crates/cli/tests/bugs/loads/an-iceberg-table-loses-or-regains-rows-by-pruning-and-deletes.py`

**Cost.** Such tables prune less by times between 1962 and 1978.
