# Grouping sets merge keys whose parameters are equal

**How it showed.** A report with `ROLLUP (date_trunc($1, at), date_trunc($2, at))`, run with the same unit twice, showed both keys in its subtotals, and GROUPING called those rows details.
So did a function's arguments and variables. And `label(kilos)` was NULL in a set that had `kilos`, if its body held another set's key.

**Cause.** A parameter is bound to its value, and a SQL function to its body. Keys were then found by comparing bound expressions.

**Fix.** A query with grouping sets notes which parameters, variables and functions each expression mentions (`sql::mentions`). That chooses among equal keys
for an output, a sort key, a window key or an argument of GROUPING. A function that PostgreSQL would not inline is computed from its arguments alone. Other queries note nothing.

**Test.** `bugs/regressions/grouping-sets-merge-keys-whose-parameters-are-equal.sql`.

**What was not copied.** Once PostgreSQL 15 has folded two keys to one expression, it may sort by the wrong one, or show it. Its generic plan of the same statement does not, and we answer as that does.
Inside a larger expression, such as `coalesce(key, 'all')`, both servers take the first of the equal keys.
