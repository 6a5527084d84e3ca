# ON CONFLICT failed beside an unread one of the same key

- **How it showed.** An independent review got 23505 from two DO NOTHINGs of one row in one statement.
- **Cause.** A write inside WITH that has no RETURNING list did not return its keys, and ran in its written place.
- **Fix.** If such a write has ON CONFLICT, they all run last, from the last written to the first, as in PostgreSQL. Each returns its keys, and so does a main write of the same table or, as an independent review found, of its partitions. Only returning the keys would have kept the wrong one of two rows.
- **Tests.** The reproduction; `scripts/on_conflict_in_with.sql`.
- **Cost.** Those statements keep their written keys until they end, which may spill.
