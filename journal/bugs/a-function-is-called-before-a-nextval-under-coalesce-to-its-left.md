# A function was called before a `nextval` under COALESCE to its left

- **Found by** an independent test of queries.
- **How it showed.** `VALUES (coalesce($1, nextval('s')), last_reference())` stored the previous row's reference. A `setval` or `set_config` under CASE was missed too.
- **Cause.** Before a function, the session made only the effects that are sure to be made. The others stayed in the plan, which runs afterwards.
- **Fix.** It computes the smallest expression around such an effect that is sure to be computed, in the effect's turn.
- **Test.** The regression of this name.
- **Cost.** The statement is bound once more for each such expression that precedes a function.
- **Left.** An output that is a whole record, such as `ROW(nextval('s'), 1)`, is still computed after the functions to its right.
