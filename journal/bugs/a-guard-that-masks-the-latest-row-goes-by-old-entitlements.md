# A guard that masked the latest row went by old entitlements

- **Found by** a review of the fix of the gate of the past.
- **How it showed.** A former assignee read a case under `ledgerline.as_of`, if the guard masked in the query that picks the latest row, or took an ordered query's first row in a function.
- **Cause.** A picked row counted as a value of all rows only from then on, so a mask beneath the pick passed for one row's own. A function's first row, and INTO over an ordered subquery, were no picks.
- **Fix.** A value remembers that it was masked, and picking among such values is a choice. Rows are picked by DISTINCT ON, LIMIT, OFFSET, INTO or a function's result once any ORDER BY has been seen, and by `max_by`, `first_value`, a subscript and their kin.
- **Test.** The reproduction of this name, and `cluster/undo/guards.rs`.
- **Cost.** A guard that shows the first rows of an order, and computes a value from two columns, is refused in the past unless its reader may read the table.
