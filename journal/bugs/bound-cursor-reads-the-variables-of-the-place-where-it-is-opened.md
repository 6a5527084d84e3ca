# Bound cursor reads the variables of the place where it is opened

**How it showed.** A bound cursor read the variables of the place where it was opened.

**Cause.** Its query was bound against the whole frame.

**Fix.** It sees only the variables that were declared before it. It costs nothing.

**Test.** `bugs/regressions/bound-cursor-reads-the-variables-of-the-place-where-it-is-opened.sql`, and `scripts/names_in_functions.sql`.
