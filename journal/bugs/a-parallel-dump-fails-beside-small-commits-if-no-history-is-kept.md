# A parallel dump failed beside small commits if no history was kept

- **Found by** a review of the fix.
- **How it showed.** `pg_dump --jobs` got 72000 under `keep_history('0')`. No release had this.
- **Cause.** Its exported snapshot was released, with no history to stand in for it.
- **Fix.** An export keeps its pin unless history is kept for a day.
- **Test.** The reproduction of this name.
- **Cost.** With less history, an idle export can still keep segments from writing. A purge can still fail a dump whose snapshot has been released.
