# A REPEATABLE READ goes by a view that a policy's function no longer names

- **Found by** an independent test of the fixes.
- **How it showed.** A view of entitlements was swapped for a stricter one by renaming, and an open transaction went on reading by the old.
- **Cause.** Objects were compared by their ids, and a body goes by names.
- **Fix.** A new name of a relation that such a body names gives 40001. A new overload, or a new relation earlier in the search path, still takes effect only with the next transaction.
- **Test.** The reproduction of this name.
- **Cost.** Such a transaction must be run again.
