# Foreign keys' actions were ignored

- **How it showed.** DELETE and UPDATE succeeded, and left other rows than PostgreSQL's.
- **Cause.** No write looked at the foreign keys that refer to its table.
- **Fix.** The removed rows are joined to the referring tables, and a match is refused with 0A000 (`sql/src/foreign_keys.rs`). If the statement writes such
  a table too, the session looks afterwards for rows that it has orphaned. The actions are still not carried out. A first version gave the mark join a
  condition, which the planner drops, and so refused every DELETE.
- **Tests.** `bugs/keys/foreign-key-actions-are-ignored.py`; `sql/scripts/hints.sql`, `sql/keys.rs`.
- **Cost.** Such a write reads the referring columns in full. A statement that updates the table, and gives a key that was referred to to another row, is refused even
  if it also removes the rows that referred to it. Format: the fields `ForeignKey::set_on_delete` and `is_unvalidated`.
