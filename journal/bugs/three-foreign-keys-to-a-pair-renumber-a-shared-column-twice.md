# A shared column was still renumbered twice, by three foreign keys or beside a NULL

- **Found by** a review of [the fix for two foreign keys](two-foreign-keys-that-share-a-column-cascade-one-update-twice.md).
- **How it showed.** After `UPDATE port SET id = id - 1`, rows silently referred to other parents. It took a key that changes in two writes, or a new key with a NULL.
- **Cause.** The rows of an earlier cascade were known by that cascade's new key. A later cascade changes that key again, and one with a NULL equals nothing.
- **Fix.** Each action records the rows that it stores in a scratch table, the *trail*, with the foreign key that has renumbered each shared column. The next action finds a row's last entry, and passes it on.
  A row that had the NULL before may equal one that has just got it, so an entry counts only for rows that the actions have stored. `Since::Written` gives their addresses, even within a patch.
- **A second case.** A comparison of 300 random schemas with PostgreSQL then found cascades that were missed. A row had got a key's second column from another foreign key, before the cascade of the first column came, and so matched no old key.
  That gave a wrong parent or a needless 23503. Such a row is now matched by the value that the key has after its next write.
  PostgreSQL can miss such a cascade too. Of 278 random schemas whose key changes in two writes, 5 then differed: PostgreSQL left a column behind in 3, and gave 23503 in 2.
- **Rejected.** A hidden column in the rows would be simpler, but would stay in committed files.
- **Not changed.** Where one foreign key's CASCADE and another's SET NULL reach a row from two parents, the older key wins. PostgreSQL's result follows the order of the parents' rows, which nobody wrote.
  It is the same where two cascades of one write each change both columns of keys that overlap, which may end in 23503 in either system.
- **Tests.** The script of this name, and `a-cascade-to-a-key-with-a-null-renumbers-a-shared-column-twice.sql`.
- **Cost.** Only where two foreign keys that act on updates share a column: each cascade writes its keys twice, and each later action has two more joins. The case of the NULL needs cluster version 5.
