# A clone under REPEATABLE READ kept rows that break a new key

- **Found by** an independent check of a record of requests against the promises.
- **How it showed.** Another session deleted the duplicates. The transaction added a key and cloned the table, and the clone had both the key and the duplicates. So it was with NOT NULL and CHECK.
- **Cause.** An ALTER checks the latest rows, and the clone took those of the snapshot.
- **Fix.** The transaction notes the tables that an ALTER has checked, and clones those at the latest commit.
- **Test.** The reproduction of this name.
- **Cost.** Such a clone can differ from what the transaction's queries read.
