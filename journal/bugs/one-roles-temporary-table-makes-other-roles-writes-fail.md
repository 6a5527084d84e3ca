# One role's temporary table made other roles' writes fail

- **Found by** an independent test of the release 8069c2e0.
- **How it showed.** A role with only LOGIN filled a partitioned temporary table in one transaction, until a segment tracked all the files that it could. Another role's transaction of a few INSERTs then got 54000.
- **Cause.** `Footprint::admit_file` had one budget for the whole copy.
- **Fix.** The files and deletes of a role's open transactions and temporary tables count against that role, which may hold seven times what is left for others (`storage/src/footprint_shares.rs`).
  A share for each transaction would not have stopped a role with several sessions, or one that commits.
- **Tests.** The reproduction of this name, and the module's.
- **Cost.** One role's open transactions get 54000 at seven eighths of the former limit: some 130,000 files on a segment of 256 MiB.
- **Left.** Committed rows of lasting tables have no quota. A new primary learns who holds what from each holder's next write.
- **It came back, as a race.** Once the role was stopped at its 148th INSERT and not its 131st, and the other role got 54000. A change of primary, or a limit that was met on the mirror, were guessed. Both were wrong.
- **The cause of that.** Admission charged a statement for each file, but the count of each second also found an entry for each partition that it had written, which is as large again.
  So between two counts only half of the growth was seen, and the role overshot by half a second's work: to 136 INSERTs on a busy machine, and to the whole budget once 35 fitted between two counts.
  A count also forgot the files of statements that were still running, so many sessions of one role could overshoot together.
- **The fix of that.** One function admits files and deletes, and charges what the next count will find. The count includes the running statements. The role now stops at the same INSERT at any speed.
  The first try also charged small transactions for their entries, which go at the commit. A burst of single-row commits was then refused at half the limit.
