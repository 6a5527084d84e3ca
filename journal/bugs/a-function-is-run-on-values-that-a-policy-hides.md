# The planner ran a function on values that a policy hides

Found by an independent test of queries. A function that looped above a guess told a hidden salary in twenty EXPLAINs.

- **Cause.** The estimate of skew evaluated any expression that was not volatile on a column's common values.
- **Fix.** Statistics reach an expression only through `Expr::value_for_statistic` ([Hazards](../hazards.md)). It runs no user's function, and no call on values of varying size unless that is leakproof.
- **Test.** The reproduction of this name, and `no_total_or_function_is_computed_for_a_hidden_row`.
- **Cost.** A hot value is no longer followed through a key such as `code || '-'` or a user's function.
