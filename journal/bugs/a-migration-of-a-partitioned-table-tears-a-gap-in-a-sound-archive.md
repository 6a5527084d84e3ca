# A migration tore a gap in a sound archive

**How it showed.** 198 ALTERs of a table with 3,650 partitions made the moment before them unrestorable. An independent test of backup and restore found it.

**Cause.** Each logged 230 KB, and the hold was given up at 12 MiB while the next round waited out its ten seconds.

**Fix.** A commit with DDL [waits for room](../giving-way.md), and starts a round at once.

**Test.** The reproduction. **Cost.** Such a commit may wait, and fails with 53400 if a working archive takes over a minute.
