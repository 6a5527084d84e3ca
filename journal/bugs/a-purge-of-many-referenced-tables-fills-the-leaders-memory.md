# A purge of many referenced tables filled the leader's memory

- **Found by** a review of the fix.
- **How it showed.** A transaction that deleted 9,990 keys from each of 250 tables took the leader to 1,015 MiB, and failed with 53200. No release had this.
- **Cause.** Each batch of marks was bounded, but not their sum.
- **Fix.** Marks that are kept have room up to 100,000 locks in all. Past that, one mark stands for a table's keys, as before.
- **Tests.** The reproduction of this name.
- **Cost.** None.
