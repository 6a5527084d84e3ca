# A function misses an effect in a whole row, or to its right (open)

- **Found by** the fixes for [guarded effects](a-function-is-called-before-a-nextval-under-coalesce-to-its-left.md) and [changed settings](a-function-without-arguments-misses-a-setting-that-its-query-changes.md), which list what they left.
- **How it shows.** `SELECT ROW(nextval('s'), 1), last_ticket()` gives the previous value. `SELECT this_tenant(), set_config(...) FROM tenant` gives the old setting in every row.
- **Cause.** The session calls the function before the plan, and keeps no record as a result. A change to the right is not watched, since refusing it would also refuse the queries of one row, which are right.
- **Left to try.** Compute a ROW's fields in turn. Refuse a change only when a second row follows it.
- **Test.** The reproduction of this name.
