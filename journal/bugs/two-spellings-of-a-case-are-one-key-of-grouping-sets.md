# Two spellings of a CASE were one key of grouping sets

Found by an independent test of queries. Neither was NULL in the other's rows.

- **Cause.** Both are bound to one expression.
- **Fix.** A short CASE is one of the mentions by which equal keys are told apart.
- **Test.** The reproduction of this name.
- **Cost.** None.
