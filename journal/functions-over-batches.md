# Functions over batches

## The problem

A PL/pgSQL function that was called for each row ran on the coordinator, where the interpreter bound each of its expressions anew for every row. A function of three branches cost 40 times PostgreSQL's time,
and could use no segment. One that looked a row up in a table was refused.

## Options

| Option | Why, or why not |
| --- | --- |
| Keep the interpreter's bound expressions, and send it to the segments | Not built. It would still pay the evaluator's cost of a batch for each row, and binding needs the catalog, which segments lack. |
| Substitute the variables, and turn the body into one CASE | Not built. It has no loops or handlers, which check digits and safe casts need. It can double with each assignment, and loses the errors of values that are not used. |
| **Compile the body into numbered steps, and run each step for all the rows that wait at it** | Chosen. Four kinds of step cover branches, loops, RAISE and handlers, and each step is an ordinary vectorised expression. |

## The design

Rows carry their live variables with them. A branch divides them, and always running the earliest step first brings them together again. So a loop's last few rows cost only themselves, and not a whole batch's masks.

A handler needs to know which rows fail. The step is tried on halves until they are alone. That costs at most two small evaluations for each row.

A query cannot run inside a step. It is bound as a subquery of the caller instead, and its row becomes more arguments. The variables that it reads come from a shorter program, of the steps before it.
That is why a body may not be volatile: those steps run twice.

The binder cannot undo a half-bound query. So a body is first compiled in a binder of its own, and any failure there leaves the call to the interpreter, which reports an error only if a row reaches it.

## What went wrong

- The first version made a call with queries into one subquery. Its domain was then all the arguments, amounts included, and was computed twice. Now each query depends only on the arguments that it reads, unless it needs another's result.
- A function that is VOLATILE only by default was first treated as the pure expression that it is. Three scripts failed: a condition on its result sank beneath a join, and it then failed for rows that PostgreSQL never gives it. It now keeps its declared volatility.
- With the rule switched off, a body with queries would have been refused, where a switch may change no answer. The switch now covers only the bodies that the interpreter can run.

## What it gained

On two million rows, the four functions of `bench/benchmarks/per_row.py` take [0.04 to 0.7 times PostgreSQL's time](runs/long-columns.md), counting every processor. A handler that one row in ten reaches is the dearest.

## What is left

Recursion, queries in loops and notices still go to the interpreter, which is as slow as it was.
