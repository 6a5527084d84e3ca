# A cascade gave a moved row the change of the key that it took over

- **Found by** an independent test of the core.
- **How it showed.** One UPDATE changed key (1, 2) to (1, 1), and (3, 2) to (1, 2). A row that referred to (3, 2) by two foreign keys ended with (1, 1) in the second, without an error.
- **Cause.** The first cascade renumbered the shared column. The second took the row's new key for the old (1, 2), and [spared renumbered rows](three-foreign-keys-to-a-pair-renumber-a-shared-column-twice.md) only from a change to that column.
- **Fix.** An action also leaves out a row that has the new key of one of the write's changes, if that change alters a column which the row has had from another foreign key.
- **Test.** The script of this name.
- **Cost.** One more anti-join to the changed keys, for an action that follows a cascade to a shared column.
