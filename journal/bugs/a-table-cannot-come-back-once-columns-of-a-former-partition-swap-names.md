# A table could not come back once columns of a former partition swapped names

- **Found by** the work on [swapped names](a-table-cannot-come-back-once-columns-that-its-policy-reads-swap-names.md), which left this case.
- **How it showed.** UNDROP and CLONE gave 42703 once a column that the policy reads had swapped names with another, in a table that was once a partition or was made below version 5.
- **Cause.** Such a table lacks the mark of having its first column numbers. A swap of names then looked just like the new numbers that ATTACH and DETACH leave.
- **Fix.** A record of each column's first name came first, and [let a policy read another column](an-undropped-policy-reads-another-column-after-a-swap-and-an-attach.md). Renumberings are recorded instead.
- **What is left.** [A moment below version 5](an-undropped-policy-misses-a-swap-of-names-below-version-5.md).
- **Test.** The reproduction of this name.
- **Cost.** A new field, at version 5.
