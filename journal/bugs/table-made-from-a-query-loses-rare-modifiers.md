# A table made from a query lost rare modifiers

- **Seen:** CREATE TABLE AS gave no modifier to a CASE or COALESCE whose other branch is dead, so later rows were not rounded. `timestamp(6)` became `timestamp`, in any table.
- **Cause:** PostgreSQL takes the columns from the plan, where constants have been folded. A precision of 6 was stored as none.
- **Fix:** `sql/src/modifiers.rs` also works out the folded modifier, for CREATE TABLE AS with data and for PL/pgSQL's records. It passes through the subqueries that PostgreSQL merges. A precision of 6 is stored once the cluster version allows it. ATTACH takes it for the same as none, as older tables have it.
- **Review:** An independent review found that a condition on `current_user` was folded too, which gave a column a scale that rounded later rows. No condition with a call is folded now, so one on an immutable function still loses the modifier.
  A second review found the same for a cast between text and a date, an interval or an array, which PostgreSQL does not fold either. So only a literal's cast is folded now, and no `||`. [Common calls are folded again](table-made-from-a-query-folds-no-call.md) since.
- **Test:** The reproduction, and `type_modifiers.sql`.
- **Cost:** None.
