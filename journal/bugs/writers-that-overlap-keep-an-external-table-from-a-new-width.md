# Writers that overlapped kept an external table from a new width

- **Found by** the work on [replicated tables](writers-that-overlap-keep-a-replicated-table-from-a-new-width.md), which left this case.
- **How it showed.** Beside exports in overlapping transactions, a writable external table kept its old width, so `rebalance` and `retire` did not return.
- **Cause.** The mover shut out the writers to change the width, and waited at most 2 s for them.
- **Fix.** The width only says which segments write files, and an export is right by either. So it changes beside the writers, and a REPEATABLE READ transaction does not count it as a new definition.
  Otherwise one that had exported would have failed with 08007.
- **Test.** The reproduction of this name, which grows and shrinks.
- **Cost.** An open REPEATABLE READ transaction goes on exporting from the old segments.
