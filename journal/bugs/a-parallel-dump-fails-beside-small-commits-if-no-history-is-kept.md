# A parallel dump failed beside small commits if no history was kept

- **Found by** a review of the fix.
- **How it showed.** `pg_dump --jobs` got 72000 under `keep_history('0')`. No release had this.
- **Cause.** Its exported snapshot was released, with no history to stand in for it.
- **Fix.** An export keeps its pin unless history is kept for a day.
- **Test.** The reproduction of this name.
- **It failed again,** with 53200, once footers were cached by column. That cache could take 13 MiB at any cap, which is all the heap that the smallest has. Writers were refused after about 280 commits, where it had been 398.
  We first blamed the blocks that threads keep, and emptying those changed nothing. The cache now shrinks below a cap of 126 MiB, and 420 commits pass.
- **Cost.** With less history, an idle export can still keep segments from writing. A purge can still fail a dump whose snapshot has been released.
