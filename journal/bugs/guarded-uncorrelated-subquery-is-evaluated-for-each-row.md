# A guarded uncorrelated subquery was evaluated for each row

**How it showed:** `coalesce(batch, (SELECT nextval('s')))` gave each row its own number.

**Cause:** The guard was put among the subquery's expressions, which made it correlated.

**Fix:** A volatile subquery that is not correlated gets a gate instead, so it runs once, or never if no row reaches it. In a recursion's step it is computed once, before the first round, even if no row reaches it.

**Test:** The reproduction, and `counted_calls.sql`.

**Cost:** The outer rows are read twice.
