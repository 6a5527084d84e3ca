# A table could not come back once columns of a former partition swapped names

- **Found by** the work on [swapped names](a-table-cannot-come-back-once-columns-that-its-policy-reads-swap-names.md), which left this case.
- **How it showed.** UNDROP and CLONE gave 42703 once a column that the policy reads had swapped names with another, in a table that was once a partition or was made below version 5.
- **Cause.** Such a table lacks the mark of having its first column numbers. A swap of names then looked just like the new numbers that ATTACH and DETACH leave.
- **Fix.** In such a table, a rename records the column's first name, and DETACH forgets the record. A column is followed by its number if the record leads from the old name to it.
- **What is left.** A swap below version 5, or one before an ATTACH, leaves no record. It is still refused, so that a policy does not read the wrong column.
- **Test.** The reproduction of this name.
- **Cost.** A new field, at version 5.
