# EXPLAIN (RULES) told whether a hidden row met a condition

- **Found by** an independent test of row security.
- **How it showed.** `empty_build_short_circuit` was listed only if no row, hidden or not, met the condition.
- **Cause.** The counts were withheld, but not the rules that the operators reported.
- **Fix.** Where rows are hidden, only the planner's rules are listed.
- **Tests.** The reproduction of this name.
- **Cost.** None.
