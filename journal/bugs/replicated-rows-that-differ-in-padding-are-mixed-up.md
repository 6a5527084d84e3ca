# Replicated rows that differ in their padding were mixed up

**How it showed:** An UPDATE or DELETE of a replicated table, whose rows a volatile subquery chose, changed other rows than the chosen ones if they differed only in the
trailing spaces of a `bpchar` or an array of those. An independent review found it before any release had it.

**Cause:** Each copy [finds the chosen rows again](two-volatile-conditions-are-refused.md) by their values, and both the key and the text of a `bpchar` leave out its padding.

**Fix:** Its length in bytes, or the array's text, is one more value.

**Test:** `volatile_conditions.sql`.

**Cost:** None.
