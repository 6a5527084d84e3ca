# Grouping sets take a nested call for its body

**Open.**

**How it showed.** With `GROUPING SETS (label(kilos), 'band ' || kilos / 2)`, where the second key is the function's body, `coalesce(label(kilos), 'all')` showed the second key.

**Cause.** A call is bound to its body, and a part of a larger expression means the first key that equals it. PostgreSQL does the same with a function that it inlines, but not with others.

**What was tried.** [Mentions](bug-grouping-sets-merge-keys-whose-parameters-are-equal.md) tell whole outputs, sort keys and arguments of GROUPING apart. They do not say where in an expression a call was.
That needs a mark on the call that survives binding, in every query that has grouping sets, and each rewrite of the binder would have to see through it.

**Test.** `bugs/wrong/grouping-sets-take-a-nested-call-for-its-body.sql`.
