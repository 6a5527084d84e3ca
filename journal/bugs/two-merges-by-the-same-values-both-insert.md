# Two MERGEs by the same values both inserted

- **Found by** an independent test of racing writers.
- **How it showed.** Two rows, if one source was a `bigint` and the other an `integer`, or if one MERGE named a partition with its columns in another order.
- **Cause.** A MERGE locked a hash of the columns that its ON equated without a cast. Two that arrived at different lists locked different names, and nothing made up for that.
- **Fix.** MERGEs that insert now wait for each other whatever their values, unless both go by the same columns or both by keys. Each takes one mark for each column, in one of two conflicting modes by
  whether it goes by that column. So a spelling that is not recognised costs a wait, and never a second row. A lock for every subset of the columns lost, since it does not make `ON a` meet `ON b`.
  A MERGE whose transaction has locked the table now also waits for an INSERT of its key.
- **Tests.** `two-merges-by-the-same-values-both-insert.py`, and `merges_of_equal_values_meet_however_they_are_spelt` in `sql/row_locks.rs`.
- **Cost.** One lock for each column. Two transactions that each insert by MERGEs of two kinds into one table can deadlock (40P01), though their values differ.
