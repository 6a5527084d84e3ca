# A reader of one year gets some months of a half-published export

**Found by** an independent test.

**How it showed.** A table on `out/year=2025/` gave five months of twelve while the export was published, and for good once its coordinator had died.

**Cause.** The drafts were looked for only in folders that the listing had passed through.

**Fix.** A partitioned export ends by writing a manifest, which a reader asks for by name after its listing ([why](../export-manifests.md)). Each file's name says how far up it lies.

**Test.** `crates/cli/tests/bugs/exports/a-reader-of-one-year-gets-some-months-of-a-half-published-export.py`

**Cost.** One more file for each partitioned export, and one request for it by each listing.
