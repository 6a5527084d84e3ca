# Three foreign keys to a pair renumber a shared column twice

- **Found by** a review of the fix. It is open.
- **How it shows.** Three foreign keys that share columns can cascade an update twice, if the key that they refer to changes by two cascades of its own.
- **Cause.** A cascaded row is known by the earlier cascade's new key, which a later one has changed again.
- **Left to try.** Match every action against the values that the rows had before the statement.
- **Test.** The reproduction of this name.
