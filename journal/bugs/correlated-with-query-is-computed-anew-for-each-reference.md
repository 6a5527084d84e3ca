# A correlated WITH query was computed for each reference

**How it showed:** Five rows joined to themselves found none.

**Cause:** The domain copied the definition to each scan, though a LIMIT through ties can keep other rows each time.

**Fix:** Unless it can be copied, the definition is computed once for the whole domain, and its scans carry the domain as a recursion's rounds do.

**Test:** The reproduction, and `counted_calls.sql`.

**Cost:** Its rows are stored.
