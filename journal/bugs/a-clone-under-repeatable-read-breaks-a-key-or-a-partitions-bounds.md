# A clone under REPEATABLE READ broke a key or a partition's bounds

- **Found by** a review of the fix.
- **How it showed.** It had rows that another session had deleted, and on whose absence an upsert, an ATTACH or a new partition had relied.
- **Cause.** Only plain ALTERs noted what they had checked, and by table.
- **Fix.** Changes of partitions note it too, and all by storage. A clone of an old snapshot checks its keys if the transaction has written anything.
- **Test.** The reproduction of this name.
- **Cost.** That check.
