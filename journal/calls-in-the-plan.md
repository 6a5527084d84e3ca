# Calls in the plan

## The problem

The session [makes a call of constants between two bindings](functions.md) of its statement. It must then guess what the call's neighbours would have done,
which takes over 2,000 lines, and refuses where it cannot. Users met that as five walls:

1. A report that fills a temporary table failed as soon as a dashboard put WHERE, LIMIT or a join around it.
2. A function's rows became constants of the plan, at 1.2 kB each, so half a million were too many.
3. A policy's function with `SET search_path`, which the manual advises, made its table unreadable. So did SECURITY DEFINER.
4. A CHECK whose function reads a table was accepted, and then stopped every write.
5. A procedure's notices came when it ended.

## Where it should end

Binding runs nothing. A call is an expression or a scan of the plan, and one of three things makes it:

| The function | Made by |
| --- | --- |
| One query, or PL/pgSQL that only reads and computes | The segments, inlined or compiled, under its own role and path |
| Any other, of constants | A *set-up step* of the plan. The session runs those in written order before it plans, so a result can still prune. |
| Any other | An operator on the coordinator, which hands its session a batch of arguments and waits |

A set-up step is like PostgreSQL's InitPlan: it has a guard, which is the CASE or WHERE above it, and gives a parameter or a file of rows.
The statement is bound once. The operator is the hard part. Its statements must not wait for admission behind their own caller, and a query
that has made a call with an effect cannot be tried again.

## The steps

Each leaves every test passing.

| | Step | Deletes | State |
| --- | --- | --- | --- |
| 1 | Notices are published when they are certain, and sent while the statement runs | | Done |
| 2 | A call's rows are a file that the plan scans | | Done |
| 3 | A body is bound under its own role and path | | Done |
| 4 | A check's functions are joined to its rows, as a policy's are | | Done |
| 5 | The bound plan, and not the syntax, says whether a call in FROM is made once | | Done |
| 6 | A condition that is known before a call guards it | | Done for CASE and a WHERE without FROM |
| 7 | A result is a parameter of the bound plan, so one binding gives all the set-up steps, with their guards | `later_calls.rs`, `stand_in_for`, `defining_calls.rs`, and VALUES that takes the square of its rows | |
| 8 | `nextval`, `set_config` and what depends on a setting are set-up steps too, when they stand before one | `earlier_effects.rs`, `earlier_values.rs` | |
| 9 | The operator, for functions that only read: under LATERAL, and wherever a guard depends on rows | `unneeded_calls.rs` with its stopwatch, and the call that never ends | A body of one RETURN QUERY is inlined instead |
| 10 | The operator has effects, behind the fences that volatile calls have, and runs when its row is fetched | `once.rs`, most of `computed_ahead.rs`, and their refusals | |

Steps 1 to 6 remove the walls and delete nothing, so the code is larger than it was. Step 7 is next. Its obstacle is that binding reads some results:
a LIMIT, a window's offset, the scale of a numeric, and the modifiers of a new table's columns. Those few need a second binding still.

Without step 7, `nextval` was added to the later calls: it is drawn in its turn, and a parameter stands for it in the next call's arguments.
In a development build, 120 and 480 rows of `label(nextval(...))` then took 1.4 and 5.0 s of the coordinator's CPU, against 0.3 and 1.1 s for constants.
That is linear, but each draw is a query, so the known issue's 10,000 rows still miss their 30 s. Step 7 would delete this too.

## Notices

Some are taken back, when a call is only being tried or a write runs again. So a scope says whether it is *provisional*, and any other publishes at each
RAISE and before each statement. The connection's task sends them beside the statement. The routine never waits for the client: the old limit of 2,000 now
bounds those that wait. A task of its own for the socket was not needed.

## Rows in a file

Up to 4,096 rows stay constants, since the planner gets their values that way. Beyond that they go to a spill file, RETURN QUERY's by whole batches,
and the plan reads it as a system relation on the coordinator. That needed no new operator and no new format. The statement's view holds the file, so a cursor keeps it.

## A body's own role and path

| Option | Verdict |
| --- | --- |
| Switch the interpreter's role for each row | It can run no query there, and a policy's function nearly always has one. |
| Bind the body under that role and path | Chosen. Both are spent in binding, so the function runs on the segments, and a policy's EXISTS becomes a join. |

A body that would ask at run time, by the catalog, a sequence or an interpreted call, is refused.

Inlining opens a leak that a call does not have. In `WHERE word_of(account, pin)::int > 0` the condition rejects NULL, so the planner could make the outer join inner, and
cast the words of accounts whose pin the caller does not know. The error would quote them. A barrier around the body is not enough, since the join's condition is
what hides them. So the result passes through a program that only returns it, and nothing is known of when that is NULL.

## Effects in FROM

PostgreSQL runs such a function to its end when its first row is asked for, so the question is only whether one is. A search of the syntax cannot tell
`WHERE 1 <> 1`, which tools send to learn the columns, from `WHERE 1 = 1`, which they send to read. The bound plan can. From the root to the function's rows,
a false condition or LIMIT 0 means no call, a condition that reads none of those rows or a subquery's side of a join means a refusal, and all else means one call.
The first version simplified the whole condition, and so lost rows: while the call is pending a NULL stands for every later call's result, and `WHERE id = f()` seemed false.
So did a test of a setting that the function was about to make. Now only an immutable condition without such a NULL decides, and a LIMIT that waits for a call is a refusal.
A join's other side may be empty, but PostgreSQL too makes the call then under one of its plans.

## A wrong guess

`SELECT make('t') WHERE to_regclass('t') IS NULL` was thought to work, and to be in the way of a simple refusal. It gave 0A000, and so did the CASE.
Only `decode` had followed its conditions. They work now because a catalog function [keeps the state of its place](bugs/a-built-in-function-misses-a-table-that-its-statement-has-made.md).
