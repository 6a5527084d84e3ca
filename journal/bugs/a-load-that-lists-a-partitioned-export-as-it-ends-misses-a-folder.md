# A load that lists a partitioned export as it ends misses a folder

**Found by** an independent test.

**How it showed.** The first page of a listing lacked a slow file, and the last had `_SUCCESS`. The load committed eight days of nine.

**Cause.** `_SUCCESS` was trusted though it was listed after the files, and a name counted only its own folder.

**Fix.** A partitioned export ends by writing a manifest, which a reader asks for by name after its listing ([why](../export-manifests.md)). If it names a file that was not listed, the folder is listed once more, and then the reader gets 55000.

**Test.** `crates/cli/tests/bugs/exports/a-load-that-lists-a-partitioned-export-as-it-ends-misses-a-folder.py`

**Cost.** One more file for each partitioned export, and one request for it by each listing.
