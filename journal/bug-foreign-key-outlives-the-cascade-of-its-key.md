# A foreign key outlived the CASCADE of its key

- **Seen:** By an independent review. `DROP CONSTRAINT ... CASCADE` and `DROP INDEX ... CASCADE` left the foreign keys that refer to the key. A later `TRUNCATE ... CASCADE` emptied tables that PostgreSQL leaves alone, a DELETE was refused for an action that should have gone, and adding the foreign key again gave 42710.
- **Cause:** Only the CASCADE of a table or a column reached foreign keys.
- **Fix:** Both drop the foreign keys for whose columns it is the first key. PostgreSQL notes the key when the foreign key is made, so it may choose otherwise if a primary key is newer than a unique key over the same columns. Without CASCADE the key is still dropped and the hint stays, where PostgreSQL refuses.
- **Test:** `lost/foreign-key-outlives-the-cascade-of-its-key.sql`.
- **Cost:** None.
