# An endless recursion under a running total never stopped

- **Found by** the work on [ending a recursion](../recursion-limits.md), which left these cases.
- **How it showed.** A LIMIT did not end a recursion through `lead`, a filter on a running total or a row's number, ANY, or a join with itself. A subquery with a limit failed though OR guarded it.
- **Cause.** A tally cannot count through these, and the operators take all rows first.
- **Fix.** Such a query is also [computed row by row](../recursions-on-demand.md), which has the costs.
- **Test.** The reproduction of this name, and `recursion_on_demand.sql`.
