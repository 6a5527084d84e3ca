# A table cannot come back once columns of a former partition swap names (open)

- **Found by** the work on [swapped names](a-table-cannot-come-back-once-columns-that-its-policy-reads-swap-names.md), which left this case.
- **How it shows.** UNDROP and CLONE give 42703 once a column that the policy reads has swapped names with another, in a table that was once a partition or was made below version 5.
- **Cause.** Such a table lacks the mark of having its first column numbers. A swap of names then looks just like the new numbers that ATTACH and DETACH leave.
- **Tried.** The mark, which mended other tables. The refusal keeps a policy from reading the wrong column.
- **Left to try.** Keep the mark if ATTACH changes no number, or give columns an identity that outlives it. Neither helps with changes from before version 5.
- **Test.** `past/a-table-cannot-come-back-once-columns-of-a-former-partition-swap-names.py`, an expected failure.
