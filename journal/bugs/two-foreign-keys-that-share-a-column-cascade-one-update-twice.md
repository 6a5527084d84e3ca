# Two foreign keys that share a column cascaded one update twice

- **Found by** an independent test of writes and loads.
- **How it showed.** `UPDATE parent SET id = id - 1` renumbered the children twice. If the second foreign key said SET NULL, good references were erased.
- **Cause.** Each action runs for all keys at once, so the second took the values that the first had written for old keys.
- **Fix.** An action, RESTRICT included, leaves out the rows whose shared column an earlier cascade has changed, by an anti-join to that cascade's transition table. If the two come from different writes, it does so only where its own change alters that column too: a key of two columns may change in two steps, and the second must reach the row. One UPDATE for all the foreign keys was considered and not built, since its outer joins would read the whole table for one key.
- **Test.** The script of this name, with a diamond and a table that refers to itself.
- **Cost.** One more join for each foreign key that shares a column and has cascaded.
- **What is left.** The anti-join missed some rows, and [has been replaced](three-foreign-keys-to-a-pair-renumber-a-shared-column-twice.md). Where the actions for two different parents conflict on one row, as ON DELETE SET NULL and CASCADE do, the older foreign key wins. In PostgreSQL the order of the parents' rows decides.
