# Grouping sets took a nested call for its body

**How it showed.** With `GROUPING SETS (label(kilos), 'band ' || kilos / 2)`, where the second key is the function's body, `coalesce(label(kilos), 'all')` showed the second key.

**Cause.** A call is bound to its body, and a part of a larger expression means the first key that equals it. PostgreSQL does the same with a function that it inlines, but not with others.
[Mentions](grouping-sets-merge-keys-whose-parameters-are-equal.md) tell only whole outputs, sort keys and arguments of GROUPING apart.

**Fix.** In a query with grouping sets, a call that PostgreSQL would not inline is *sealed*: its body becomes the ELSE of a CASE whose one dead branch names the function.
That is an ordinary expression, so no rewrite has to know of it, and the planner folds it away. Calls within inlined bodies are sealed too, so that they still find their keys.

**Test.** `bugs/regressions/grouping-sets-take-a-nested-call-for-its-body.sql`.

**Cost.** The spelled-out body no longer passes for a key that is such a call. If its columns are no keys, it fails with 42803, as in PostgreSQL.
