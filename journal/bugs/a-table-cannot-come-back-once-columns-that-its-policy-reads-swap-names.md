# A table could not come back once columns that its policy reads swapped names

- **Found by:** a review of the fixes of the past and the audit.
- **How it showed:** UNDROP and CLONE gave 42703.
- **Cause:** A swap of names looks just like the new numbers that ATTACH and DETACH leave.
- **Fix:** A table that is made from cluster version 5 is marked as having its first numbers, and loses the mark by being a partition. A marked table's columns are followed by number.
- **Test:** `bugs/past/a-table-cannot-come-back-once-columns-that-its-policy-reads-swap-names.py`.
- **Cost:** A new field. For an unmarked table the two histories still cannot be told apart, so that is still refused.
