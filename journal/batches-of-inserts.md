# Batches of INSERTs

## The problem

A driver's batch of 1,000 inserts into a keyed table took 17 s, and PostgreSQL 0.02. Each statement was planned, admitted, sent to the segments, mirrored and then checked against the key, whatever its size.

## Options

| Option | Why, or why not |
| --- | --- |
| Keep the plan, and shorten the round trips | Not built. A statement needs at least two exchanges with the segments, which is 2 s for 20,000 at 50 µs each, and hosts are further apart than that. |
| Answer at once, and keep the rows until the commit | Not built. A duplicate key would be reported for the wrong statement. |
| **Put off the Executes that follow each other, and run them as one INSERT** | Chosen. The protocol promises no answer before a Sync or a Flush. |

## The design

The set runs under a savepoint. If it fails, it is undone and its first half is tried, so the first statement that fails alone gets its own error, after the counts of those before it.
`ON CONFLICT` already numbered its rows, to put RETURNING in order, and those numbers say which statements stored a row.

A set that succeeds must mean what the sequence would. That holds unless one statement can see another otherwise than by its key, so subqueries, users' functions, a table that refers to itself and changes of keys are run one by one.

psycopg prepares the same text again for each combination of its values' types, so statements are compared by their trees. JDBC programs often repeat a parameter in `DO UPDATE SET`, which becomes an array that is indexed by the row's number.

## What it gained

20,000 upserts by psycopg's `executemany` take [0.53 s, where PostgreSQL takes 0.40](runs/long-columns.md).

## What is left

RETURNING, UPDATE and DELETE are not gathered. Many repeated keys under `DO UPDATE` make the sets small.
