# A row that left a referenced partition got the action for updates

- **Found by** an independent test of writes and loads.
- **How it showed.** An UPDATE moved a row out of the partition that a foreign key names. ON DELETE RESTRICT did not hold, and ON UPDATE SET NULL erased the reference.
- **Cause.** The event was chosen by the kind of statement alone.
- **Fix.** Such an UPDATE raises both events. The referenced key includes the partition key, so `Transition::read` tells them apart by the partition's bounds.
- **Test.** The script of this name.
- **Cost.** One more action for an UPDATE of the partition key, if a foreign key names a partition.
