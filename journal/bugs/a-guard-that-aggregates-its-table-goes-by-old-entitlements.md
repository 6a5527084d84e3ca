# A guard that aggregates its table went by old entitlements

- **Found by:** a review of the fixes of the past and the audit.
- **How it showed:** A clerk who had left a department read its pay under `ledgerline.as_of`, through `WHERE current_user = ANY (logins)` over a grouped subquery.
- **Cause:** The gate looked for a list of words: OVER, HAVING, and a WITH query that is named twice. It also counted a function's table once, however often that was called.
- **Fix:** `sql/src/guards` follows each value through the syntax trees of views and routines, and through variables. Two rows can meet only by a second read or in a value of several rows, and any use of such a value but showing it or arithmetic counts as a choice. The list of words is gone. [Trusting the past](../trusting-the-past.md) has the options.
- **Test:** `bugs/past/a-guard-that-aggregates-its-table-goes-by-old-entitlements.py`, and `cluster/undo/guards.rs`.
- **Cost:** A barrier view or a definer with a harmless `HAVING sum(x) > 0` or `row_number() = 1` is refused to a role that cannot read its table. [A mask that is made of arithmetic](a-guard-that-masks-by-arithmetic-goes-by-old-rows.md) has its own entry.
