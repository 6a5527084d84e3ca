# A rollback could not end if it lost a segment after dropping the tables

- **Found by** a review of that fix.
- **How it showed.** By reading, while mending the return of an old disk: with both old disks back after the first files were fetched, the cluster had no tables and no way on.
- **Cause.** Only the step that empties the cluster could begin a segment anew, and it is taken once.
- **Fix.** A later step that finds a segment beyond saving begins it anew, and takes the rollback back to its first file, under new ids. No step is taken while a primary does not answer.
- **Test.** The reproduction of this name.
- **Cost.** The other segments link their files again. Needs cluster version 7.
