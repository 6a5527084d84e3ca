# A partitioned export that has lost a folder's only file reads as whole

**Found by** an independent test.

**How it showed.** The rest of its rows came without an error.

**Cause.** The count in a file's name is that of its own folder.

**Fix.** A partitioned export ends by writing a manifest, which a reader asks for by name after its listing ([why](../export-manifests.md)).

**Test.** `crates/cli/tests/bugs/exports/a-partitioned-export-that-lacks-a-folder-reads-as-whole.py`

**Cost.** One more file for each partitioned export, and one request for it by each listing. Whoever deletes old folders on purpose must edit or empty the manifest.
