# A cursor got no row of some endless recursions

- **Found by** a review of the fix of [a join's order](order-of-a-join-is-lost-after-a-recursive-union.md).
- **How it showed.** FETCH ran until it was cancelled if the recursion was joined to a table or to sorted rows, or passed a window.
- **Cause.** A cursor has no limit that a [tally](../recursion-limits.md) could count to.
- **Tried.** Proving [more steps endless](endless-recursion-that-always-rises-gives-a-cursor-no-row.md). No list of steps tells all the endless UNIONs from those that end.
- **Fix.** The cursor goes over to an [interpreter that makes rows on demand](../recursions-on-demand.md), which has the costs.
- **Test.** The reproduction of this name, and `recursion_on_demand.sql`.
