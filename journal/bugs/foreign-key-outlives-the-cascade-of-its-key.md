# A foreign key outlived the CASCADE of its key

- **Seen:** By an independent review. `DROP CONSTRAINT ... CASCADE` and `DROP INDEX ... CASCADE` left the foreign keys that refer to the key. A later `TRUNCATE ... CASCADE` emptied tables that PostgreSQL leaves alone, a DELETE was refused for an action that should have gone, and adding the foreign key again gave 42710.
- **Cause:** Only the CASCADE of a table or a column reached foreign keys.
- **Fix:** Both drop the foreign keys for whose columns it is the first key. Without CASCADE the key is still dropped and the hint stays, where PostgreSQL refuses.
- **What failed:** That alone dropped a `REFERENCES t` with an older unique key over the primary key's columns, as an independent review found. Such a foreign key now stays until the primary key goes too.
  What was left was [mended later](a-foreign-key-forgets-which-of-two-equal-keys-it-relies-on.md).
- **Test:** `regressions/foreign-key-outlives-the-cascade-of-its-key.sql`.
- **Cost:** None.
