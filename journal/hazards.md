# What may run early or twice

## The problem

Each rewrite decided for itself whether it might compute something for needless rows, or twice. There were three tests of whether a plan can fail, of which one knew that a sum can.
There were four of whether it gives the same rows again. Only the evaluator asked whether a function might loop for ever. Two leaks past row policies, four hangs and a join that lost rows followed.

## The decision

`expr/src/hazards.rs` names six hazards, and says which an expression or an aggregate has. `plan/src/hazards.rs` does so for nodes and plans. A rewrite names the hazards that it cannot bear.

| Hazard | Who asks |
| --- | --- |
| `Error` | Whatever computes for needless rows, or leaves needed ones out |
| `TooManyDigits` | Only what computes for needless rows. PostgreSQL has no such error, so none is hidden and no handler catches it. |
| `EndlessLoop` | Guards, and whatever tries something and does without it on an error |
| `UnboundedRows` | Guards |
| `Leak` | Barriers |
| `Variation` | Whatever copies, probes, resumes or tests again |

## The options that lost

- **One flag, "can fail".** Speculation and a join's lookups survive an error but not a loop, so they would have had to give up every division. A function that sums a `numeric` under `WHEN OTHERS` would have been refused.
- **A set of hazards stored in each node.** Passes change expressions in place, and each would have had to keep it true.
- **Running the statement again without eager aggregation after an overflow**, as running totals do. The second run's time would still tell of a hidden row, and none is possible once rows have been sent. It was [later built](reducing-before-joins.md) for statements of which neither is true.
- **Only leakproof expressions on statistics.** That loses the skew of `id + 1`, which can overflow but takes the same time for any value.

None of these was built or measured. No golden plan changed.

## What is left

The session makes a call whose arguments are constants before the statement runs, even in a CASE branch that no row takes. Its error waits for a row, but a loop that never ends does not.
Whether a whole statement may be run again is still decided in `dispatch` and `session`, since that depends on effects and not on equal results.
