# A grant could commit without its entry

- **Found by:** a review of the documents against the promises.
- **How it showed:** With the book's folder unusable, a definition committed with only a warning.
- **Cause:** A failed flush was ignored, so that a full disk would not forbid DROP TABLE.
- **Fix:** The transaction is rolled back. A reserve of 1 MiB lets changes be audited on a full disk.
- **Test:** `bugs/rights/a-grant-commits-without-its-entry.py`, and `a_change_that_cannot_be_audited_does_not_commit` in `cluster/logbook.rs`.
- **Cost:** A coordinator whose disk fails or hangs makes no definitions. The other two do.
