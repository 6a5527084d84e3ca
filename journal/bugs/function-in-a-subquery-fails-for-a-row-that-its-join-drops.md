# A function in a subquery failed for a row that its join drops

**How it showed:** 22012 or the like, from a PL/pgSQL function that is VOLATILE by default, in a derived table inside a subquery, when a filter read its result.

**Cause:** There a function that only computes counts as not volatile, so the filter took a copy of the call down to the scan.

**Fix:** The call remembers its declaration. It may still be shared among outer rows, but neither pushdown nor the search for a join order takes it out of its select list (`stays_in_its_list`).

**Test:** The reproduction, and `volatile_conditions.sql`.

**Cost:** Such a filter is tested after the join, as in PostgreSQL. No format changes, since the mark is never sent.
