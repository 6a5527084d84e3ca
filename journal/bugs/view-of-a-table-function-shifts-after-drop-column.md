# View of a table function shifts after drop column

**How it showed.** After DROP COLUMN, a view showed a neighbouring column's values.

**Cause.** The view named the function's outputs by position.

**Fix.** It keeps them as the numbers of the table's columns, through an entry of its range table that is no FROM item. A view that was stored earlier depends on all of the columns, so the DROP is refused.

**Tests.** `crates/cli/tests/bugs/definitions/view-of-a-table-function-shifts-after-drop-column.py`, and the script `references_by_identity.sql`.

**Cost.** No new field or variant. `pg_get_viewdef` shows no list of aliases for such a call.
