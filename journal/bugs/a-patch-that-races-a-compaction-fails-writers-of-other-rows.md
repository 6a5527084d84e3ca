# A patch that raced a compaction failed the writers of other rows

- **Found by** `cluster/random_writes.rs`, which failed now and then, and staged by an independent test of writes.
- **How it showed.** A REPEATABLE READ transaction got 40001 for rows that nobody else had changed.
- **Cause.** A large UPDATE locks its table only after it has run, so a compaction could commit beneath it. Its file then had two fates: the rows were moved, and they were also in the patch. The manifest kept the first, and the patch had deleted those copies.
- **Fix.** Such an attempt no longer counts, and runs again under the lock. So a file has one fate, and only `Since::step` in `storage/src/fate.rs` reads it. The snapshot that a patch had to keep until its commit is gone with that.
  Recording both fates was the other option. It would not help a transaction whose snapshot falls between the two commits: that sees the compaction's files, and the way back from those is forgotten as soon as the horizon passes.
- **Tests.** The reproduction of this name, and `random_writes.rs` unchanged.
- **Cost.** A statement that changes over 1,000 rows on a segment runs twice if a compaction of its table commits meanwhile, as it already did beside any other writer.
