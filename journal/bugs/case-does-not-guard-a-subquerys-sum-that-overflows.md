# CASE did not guard a subquery's sum that overflows

Found by an independent test of queries. A sum of floats failed in a branch that no row took.

- **Cause.** The gates' own test of whether a node can fail overlooked aggregates.
- **Fix.** They ask the plan ([Hazards](../hazards.md)). A stored WITH query that only subqueries read gets gates too, if one of those is guarded.
- **Test.** The reproduction of this name, and `needless_rows.sql`.
- **Cost.** Such a subquery is joined to its domain first.
