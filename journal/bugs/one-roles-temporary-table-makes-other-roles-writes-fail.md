# One role's temporary table makes other roles' writes fail (open)

- **Found by** an independent test of the release 8069c2e0.
- **How it shows.** A role with only LOGIN fills a partitioned temporary table in one transaction, until a segment tracks all the files that it can. Another role's transaction of a few INSERTs then gets 54000.
- **Cause.** `Footprint::admit_file` has one budget for the whole copy. Its reserve serves only transactions with fewer than eight statements and files behind them.
- **Tried.** No attempt at a fix is on record.
- **Left to try.** Give a role's uncommitted and temporary files a share of that budget, so that the limit fails her statement first.
- **Test.** `sharing/one-roles-temporary-table-makes-other-roles-writes-fail.py`, an expected failure.
