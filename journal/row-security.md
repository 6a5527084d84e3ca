# Row security

## The problem

A policy is a WHERE that the user did not write and must not get around. Her own conditions can fail, and an error quotes the value, so none of them may be tested on a hidden row.
But the close is fast because conditions and run-time filters reach the scan, and because joins are reordered freely. A policy must cost no more than the same WHERE.
Ledgerline also has ways to read a table that PostgreSQL lacks: old moments, clones, and the counts in its monitoring views.

## Where policies are kept

| Option | Why not |
| --- | --- |
| In the table's definition | A definition is read at the transaction's snapshot, so an old transaction or a read of history would escape a new policy. |
| **In its `Access`, beside its grants** | |

Rights already come from the latest commit, survive a DROP for the sake of UNDROP, and change without a lock. Policies get all three.
The price is that a policy can be newer than the rows, and may name a column or a table that they lack. `Drift` refuses those reads.

`ledgerline.as_of` would give a policy's subquery the old rows of its table, and so give back what a role has since lost. It is refused for such a policy. `FOR SYSTEM_TIME` moves only one table, and needs no refusal.

## The barrier

| Option | Why not |
| --- | --- |
| The [fence](../docs/volatile-calls.md) of volatile calls, as it is | No condition passes it, so a query of one day would scan every day. |
| A flag on the fence | The fence is a `Limit`, and each rule that drops or merges limits would have to remember the flag. Forgetting it is a silent leak. |
| **A node of its own** | |

Every exhaustive match had to say what it does with `Barrier`, and a rule that does not know it stops at it. Pushdown takes leakproof conditions through.
Leakproof is what the planner already knew as "cannot fail and is not volatile", so there is no second list of functions to keep right.

The barrier is then removed wherever nothing could leak, and the search for a join order sees a plain filter or semi-join.
Under three policies on the three largest tables, one of them with a subquery, no query of the close has a higher estimated cost than with the same WHERE. A test keeps that so.

`policy_cost.py` timed it at 0743f936, with 10 million events on 4 x 1 segments of a busy machine. These are processor milliseconds for a deck, from medians of five runs.

| `shipper_id` | Policy | WHERE |
| --- | ---: | ---: |
| `> 500` | 2,558 | 2,602 |
| `% 4 = 1` | 3,341 | 3,349 |
| `= 77` | 1,520 | 1,527 |
| `IN` a subquery | 3,460 | 3,522 |
| `IN` a subquery that reads `current_user` | 2,428 | 2,410 |

Of the 80 pairs of plans, 79 have the same operators. In the other, the policy's has one more Gather Motion, and takes as long.

Removal is the risky part. Its first version leaked: a harmless `number = 20` above a view became `note::int = 20` beneath the view's join, since the search puts projections into conditions.
It showed only under some statistics. So a test now runs 26 shapes of query over tables whose hidden rows make any evaluation fail.

## Writes

Whether a write must pass the policies for SELECT depends on whether anything in it reads the target, which is known only when RETURNING has been bound. Binding twice would repeat the calls that are made while binding.
So the finished plan is edited: its scan gets the barrier, and its inserts the checks. If the scan cannot be found, the statement is refused.

`ON CONFLICT DO UPDATE` checks the stored row before its own WHERE. PostgreSQL does it after, which lets that WHERE read a hidden row.

No plan outlives its statement, so `SET ROLE` has nothing to invalidate.

## Counts

EXPLAIN's estimates come from statistics of all rows, and EXPLAIN ANALYZE counts the rows that leakproof conditions pass before the policy does. With either, a user could find a hidden value by bisection.
Hiding only the nodes beneath a barrier does not work once barriers are removed, so such a plan shows no counts at all.
