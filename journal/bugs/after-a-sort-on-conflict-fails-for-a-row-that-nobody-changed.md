# After a sort, ON CONFLICT failed for a row that nobody had changed

- **Found by** an independent test of writes.
- **How it showed.** 40001 under REPEATABLE READ, once the table had been sorted and any other row changed.
- **Cause.** A second walker of moves, beside the one that follows deletes, did not read a sort's permutation, and counted every sorted row as changed.
- **Fix.** Both directions are in `storage/src/fate.rs`, and take the same steps. Only a forgotten permutation makes all rows count.
- **Tests.** The reproduction of this name. `storage/tests/store/rewrites.rs` compares the superseded rows with a model at each step of 40 random histories.
- **Cost.** Such a statement reads the permutation's pages that hold a changed row.
