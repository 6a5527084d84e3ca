# Binding a view runs its limit with the binders rights

- **Seen:** Preparing a query of a view, or replacing the view, evaluated its LIMIT.
- **Cause:** `Binder::constant` evaluated anything without columns. It was also given the arguments of every system function.
- **Fix:** It evaluates nothing that has an effect, and calls no user's function for a plan that will not run, WITH NO DATA included. A LIMIT with an effect becomes a subquery. The arguments of system functions are left to the query.
- **Test:** The reproduction of this name, and `scripts/whose_code_runs.sql`.
- **Cost:** Such a LIMIT numbers all rows. A call with an effect in a view's frame offset gives 0A000.
