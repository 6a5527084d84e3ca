# The manifest of a replaced export fails a query only if it prunes

**Found by** an independent test.

**How it showed.** Every folder of an export was written anew, and its manifest stayed. A query that pruned a folder gave 55000.

**Cause.** A pruned folder was taken to hold the export's files.

**Fix.** If a file is missing and none of its export was listed, the files in the pruned folders are asked for by name. Passing over such a manifest lost, since a query of just the folder that was lost would then give no rows.

**Test.** `crates/cli/tests/bugs/loads/the-manifest-of-a-replaced-export-fails-a-query-only-if-it-prunes.py`, and `a-pruning-query-of-a-bucket-tells-a-lost-folder-from-a-replaced-export.py` beside it.

**Cost.** Until the stale manifest is deleted, each such query makes a request for each of its pruned files.
