# A partition has no comment on a key that it inherits (open)

- **Seen:** By an independent review. ATTACH loses the comment on a primary or unique key, and COMMENT ON that key gives 42704.
- **Cause:** The key belongs to the table alone, so the comment has no subject.
- **Not done:** A partition's stored form has a place for [a copy of a check](catalogs-forget-the-comment-on-an-inherited-check.md), but none for a key. A fix needs a new format version.
- **Test:** `definitions/catalogs-forget-the-comment-on-an-inherited-key.sql`, an expected failure.
