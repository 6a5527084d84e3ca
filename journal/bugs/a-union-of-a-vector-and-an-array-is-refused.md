# A UNION of a vector and an array was refused

- **Seen:** `conkey ... UNION ALL ... indkey` gave 0A000, though the query only asked `attnum = ANY (k)`.
- **Cause:** Where an array starts is part of its type, so one column cannot hold both kinds.
- **Fix:** Once a statement is bound, `query/unread_subscripts.rs` follows such a column to its readers. If all take only its elements, the arm gives a slice. Any operator that it does not know counts as a reader.
- **Left:** Showing, storing, comparing or subscripting the column is still refused, and so is a UNION without ALL, since PostgreSQL compares the bounds. Those need a bound in each value, which is a new layout for every array.
- **Test:** `regressions/a-union-of-a-vector-and-an-array-is-refused.sql`. Other statements pay nothing.
