# A whole row from beneath a FULL JOIN by pairs was refused

**How it showed:** 0A000 for the whole row of a table under another outer join, in a side of a FULL JOIN whose condition has a volatile guard of a subquery. It had been answered before
[such joins went by pairs](two-volatile-conditions-are-refused.md).

**Cause:** The column that tells a row from an outer join's NULLs could not be made inside a stored side.

**Fix:** It is made in the side's definition, and read from there.

**Test:** `volatile_conditions.sql`.

**Cost:** None.
