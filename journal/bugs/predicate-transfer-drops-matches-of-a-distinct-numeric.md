# Predicate transfer dropped matches of a distinct numeric

**How it showed:** A join on `n::text` lost most of its matches.

**Cause:** A grouping was run twice, and kept `1.0` once and `1.00` once.

**Fix:** A grouping is repeated only if its equal keys are spelled alike.

**Test:** The reproduction.

**Cost:** Such a join gets no transfer.
