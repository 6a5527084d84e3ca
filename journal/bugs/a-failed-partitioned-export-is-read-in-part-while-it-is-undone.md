# A failed partitioned export is read in part while it is undone

**Found by** an independent test.

**How it showed.** A bucket refused one copy. While the other files were being deleted, a reader got some of the rows.

**Cause.** Only the drafts hid a partitioned export, and they were removed first.

**Fix.** A partitioned export ends by writing a manifest, which a reader asks for by name after its listing ([why](../export-manifests.md)). Without it the files are not read.

**Test.** `crates/cli/tests/bugs/exports/a-failed-partitioned-export-is-read-in-part-while-it-is-undone.py`

**Cost.** One more file for each partitioned export, and one request for it by each listing.
