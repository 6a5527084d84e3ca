# An undropped policy read another column after a swap of names and an ATTACH

- **Found by** an independent test of the fix for [a former partition's swapped names](a-table-cannot-come-back-once-columns-of-a-former-partition-swap-names.md), in 75 of 514 random histories.
- **How it showed.** UNDROP succeeded, and the policy showed a role forbidden rows, once the table that it read had swapped two column names and was or had been a partition.
- **Cause.** A rename keeps a column's number and ATTACH keeps its name. After both, neither leads to the column, and the copy guessed by one of them. A record of first names, which DETACH forgot, added one more wrong guess.
- **Fix.** That record is gone. ATTACH and EXCHANGE record each renumbering in the table and its partitions, DETACH keeps the record, and the copy follows it. A catalog counts as one of version 5 if any of its tables bears a mark of that version. For any other, a column is refused where name and number disagree and the types do not decide. A table of another cluster's archive goes by names, even if ids happen to agree.
- **Test.** The reproduction of this name.
- **Cost.** A new field at version 5, empty unless the numbers differed. A table that was dropped below version 5 is refused once an ATTACH there has renumbered a column that its policy reads, unless that is the only one of its type. [One case of version 4](an-undropped-policy-misses-a-swap-of-names-below-version-5.md) is open.
