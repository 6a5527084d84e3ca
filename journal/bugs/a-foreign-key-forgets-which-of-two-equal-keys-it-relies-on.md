# A foreign key forgets which of two equal keys it relies on

- **Seen:** By an independent review. A table has a unique key, then a primary key over the same columns, and then a foreign key refers to them. Dropping either key with CASCADE leaves the foreign key, which `TRUNCATE ... CASCADE` goes on following. PostgreSQL drops it with one of them.
- **Cause:** There it relies on the primary key if REFERENCES named no columns, and otherwise on the older key. Here both spellings are stored alike.
- **What failed:** [Going by the older key](foreign-key-outlives-the-cascade-of-its-key.md) dropped foreign keys that PostgreSQL keeps. No fix is possible without a new field in the catalog.
- **What the catalog does tell:** A foreign key relies on the older key if it is older than the primary key, has the columns in another order, or if the primary key is deferrable. Those are dropped with it.
  In the reproduction the two foreign keys differ only in their names and ids, which follow the order of the statements and not their spelling.
- **Fix:** From cluster version 4 a foreign key stores the id of its key. One from before then is a hint, and in doubt still stays.
- **Test:** `regressions/a-foreign-key-forgets-which-of-two-equal-keys-it-relies-on.sql`.
