# A sum overflowed on hidden rows, and so told their values

Found by an independent test of queries. Whether a sum of floats failed depended on a row that a policy hid. It also failed for rows that a plain NOT EXISTS dropped.

- **Cause.** Any barrier beneath a grouping was removed, and eager aggregation asked only whether the arguments could fail.
- **Fix.** Both ask about the aggregate itself ([Hazards](../hazards.md)), as does the rule that joins descriptions last.
- **Test.** The reproduction of this name, and `no_total_or_function_is_computed_for_a_hidden_row`, and `needless_rows.sql`.
- **Cost.** Sums of floats, intervals and numerics of over 27 or of undeclared digits, and variances of floats, no longer begin beneath a join. Beneath a grouping that is not leakproof, a policy's join is made before the query's own.
