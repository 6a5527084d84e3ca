# Json agg with distinct and filter loses its null

**How it showed.** `json_agg(DISTINCT ...) FILTER (...)` lost its null.

**Cause.** Only the first of equal rows was taken, and a refused row is the peer of a NULL.

**Fix.** The first that has a value is taken. It costs nothing.

**Test.** `bugs/regressions/json-agg-with-distinct-and-filter-loses-its-null.sql`, and `scripts/rare_arguments.sql`.
