# A row that moved to an older partition stopped a subscription

- **Found by** an independent test.
- **How it showed.** It gave 23505.
- **Cause.** Tables were written whole, in the order of their ids, so the insert came before the delete.
- **Fix.** Partitions under a key that spans them are written together: all deletes, all updates, then all inserts.
- **Test.** The reproduction of this name.
- **Cost.** Two or more such partitions in a batch are staged, and not merged.
