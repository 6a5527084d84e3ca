# Any or all over a constant array orders jsonb and rows by their bytes

**How it showed.** `< ANY` and its kin over a constant array of jsonb or rows were wrong.

**Cause.** The array was cut down to its extremes, which were found by comparing bytes.

**Fix.** An array whose elements need a key is not cut down, so a long one costs a join.

**Test.** `bugs/regressions/any-or-all-over-a-constant-array-orders-jsonb-and-rows-by-their-bytes.sql`, and `scripts/rare_arguments.sql`.
