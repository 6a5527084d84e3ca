# Planning ran a function on a value that WHERE drops, and never ended

Found by an independent test of queries. Even EXPLAIN hung, when a common value kept a loop from ending.

- **Cause.** That of [the leak through statistics](a-function-is-run-on-values-that-a-policy-hides.md).
- **Fix.** The same. The planner's trials of constants go through `Expr::tried_value`, which runs no loop.
- **Test.** The reproduction of this name, and `needless_rows.sql`.
- **Cost.** Nothing more.
