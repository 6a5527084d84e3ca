# An old `_SUCCESS` makes half of an export read as whole

**Found by** an independent test.

**How it showed.** An export without rows left `_SUCCESS`. The next one to that folder was read in part while it was published.

**Cause.** `_SUCCESS` names no export, and nothing removed an old one.

**Fix.** A partitioned export ends by writing a manifest, which a reader asks for by name after its listing ([why](../export-manifests.md)). An export also removes old markers once it has claimed its empty folder.

**Test.** `crates/cli/tests/bugs/exports/an-old-success-marker-makes-half-of-a-partitioned-export-read-as-whole.py`

**Cost.** One more file for each partitioned export, and one request for it by each listing. Each export to a folder lists that once more.
