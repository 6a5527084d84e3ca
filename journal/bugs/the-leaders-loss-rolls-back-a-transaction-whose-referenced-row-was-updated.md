# The leader's loss rolls back a transaction whose referenced row was updated

- **Found by** an independent test.
- **How it showed.** Its COMMIT got 40001 for a key that nobody had removed.
- **Cause.** A new leader said of every key that it was removed at the election, and the check of foreign keys took that for final. It also distrusted any snapshot of an earlier term.
- **Fix.** From cluster version 7 [the log keeps the marks of removed keys](../grants-as-given.md), for each referenced key apart. The test of the term is gone.
- **Left.** The false 40001 remains after an election if about 1,000 keys of the same table were removed while the transaction was open, if 128 other tables or keys have had marks since, or at cluster version 6.
- **Test.** The reproduction of this name, and the unit tests of `protocol/src/committed_marks.rs` and the lock table.
- **Cost.** Two bytes in each commit record, and nine for each mark, up to 1,000 for a key. At most 256,000 marks in each coordinator's state.
