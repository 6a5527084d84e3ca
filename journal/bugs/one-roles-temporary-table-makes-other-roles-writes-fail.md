# One role's temporary table made other roles' writes fail

- **Found by** an independent test of the release 8069c2e0.
- **How it showed.** A role with only LOGIN filled a partitioned temporary table in one transaction, until a segment tracked all the files that it could. Another role's transaction of a few INSERTs then got 54000.
- **Cause.** `Footprint::admit_file` had one budget for the whole copy.
- **Fix.** The files and deletes of a role's open transactions and temporary tables count against that role, which may hold seven times what is left for others (`storage/src/footprint_shares.rs`).
  A share for each transaction would not have stopped a role with several sessions, or one that commits.
- **Tests.** The reproduction of this name, and the module's.
- **Cost.** One role's open transactions get 54000 at seven eighths of the former limit: some 130,000 files on a segment of 256 MiB.
- **Left.** Committed rows of lasting tables have no quota. A new primary learns who holds what from each holder's next write.
- **Open again, as a race.** In one full run of the tests, beside a soak, the role was stopped at its 148th INSERT and not its 131st, and the other role got 54000. That is the whole budget, so the share did not hold.
  The cause was not found. A change of primary, or a limit that was met on the mirror, would fit. The reproduction is unchanged.
