# Idle snapshots kept old catalogs until others' statements failed

**How it showed.** Sixty idle REPEATABLE READ transactions, begun between the turns of a feed that empties partitions of twenty tables, made the feed fail with 53200. An independent test found it.

**Cause.** A change to one partition copies its table's whole definition. Each snapshot kept its own copies, on no account, and was only ever released for the segments' sake.

**Fix.** Each coordinator weighs the tables that only snapshots hold, from the newest snapshot back. Idle ones beyond an eighth of the cap are given up, and their transactions get 40001. A quarter was tried first: under a cap of 256 MiB it kept 20 snapshots, where 23 had been enough to fail the feed. Reading on from history was rejected: its catalogs lack temporary tables, so a name could come to mean another table. Sharing the list of partitions between versions would be better, but changes every user of that list.

**Test.** The reproduction of this name, in a smaller form. **Cost.** Such a transaction fails though it only reads. Only tables are weighed, and not views or functions. A snapshot that is exported, or that a cursor holds, is not given up.
