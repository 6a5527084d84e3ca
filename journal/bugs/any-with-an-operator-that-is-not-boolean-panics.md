# Any with an operator that is not boolean panics

**How it showed.** `1 - ANY (SELECT 1)` made a worker panic.

**Cause.** The operator's result type was not checked.

**Fix.** It fails with 42804. It costs nothing.

**Test.** `bugs/regressions/any-with-an-operator-that-is-not-boolean-panics.sql`, and `scripts/rare_arguments.sql`.
