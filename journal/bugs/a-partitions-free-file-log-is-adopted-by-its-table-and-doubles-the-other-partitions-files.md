# A partition's free file log is adopted by its table, and doubles the other partitions' files

**Found by** an independent test.

**How it showed.** A log that belonged to no table, and had only loaded one partition, was used for the whole table. Another partition's file was loaded again.

**Cause.** An entry for any one partition counted as knowing the whole table.

**Fix.** Each partition that the log is to stand for must be empty, or have been filled by one of its rounds, or lie within a table that a round loaded.

**Test.** `crates/cli/tests/bugs/loads/a-partitions-free-file-log-is-adopted-by-its-table-and-doubles-the-other-partitions-files.py`

**Cost.** A count for each other partition, unless a round loaded the table by its present name. A renamed table with a free log gives 55000 if it has rows in a partition that no round filled.
