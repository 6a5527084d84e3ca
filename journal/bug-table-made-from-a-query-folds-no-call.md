# A table made from a query folds no call (open)

**Shows.** `CASE WHEN lower('A') = 'a' THEN price ELSE 0 END` makes a `numeric` column, where PostgreSQL makes `numeric(10,2)`. So does a condition with `||`, or with a cast of anything but a literal.

**Cause.** A bound call does not tell whether PostgreSQL takes it for immutable.

**Still open.** [Folding calls was tried](bug-table-made-from-a-query-loses-rare-modifiers.md), and invented a scale, which is worse. It needs each function's volatility as PostgreSQL has it. No other fix has been tried.

**Test.** `wrong/table-made-from-a-query-folds-no-call.sql`, an expected failure.
