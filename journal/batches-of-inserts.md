# Batches of writes

## The problem

A driver's batch of 1,000 inserts into a keyed table took 17 s, and PostgreSQL 0.02. Each statement was planned, admitted, sent to the segments, mirrored and then checked against the key, whatever its size.
Once INSERTs were gathered, a sink still did 237 UPDATEs a second by JDBC, 439 DELETEs, and 118 upserts if keys repeated. The target is 20,000 for each kind.

## Gathering

| Option | Why, or why not |
| --- | --- |
| Keep the plan, and shorten the round trips | Not built. A statement needs at least two exchanges with the segments, which is 2 s for 20,000 at 50 µs each, and hosts are further apart than that. |
| Answer at once, and keep the rows until the commit | Not built. A duplicate key would be reported for the wrong statement. |
| **Put off the Executes that follow each other, and run them as one *feed*** | Chosen. The protocol promises no answer before a Sync or a Flush. |

The feed runs under a savepoint. If it fails, it is undone and its first half is tried, so the first statement that fails alone gets its own error, after the counts of those before it.
So a feed may fail when in doubt, and must only never succeed wrongly. It outputs the numbers of the statements that count rows, and their counts if a key may have several.

A feed that succeeds must mean what the sequence would. That holds unless one statement can see another otherwise than by its key, so subqueries, users' functions and a table that refers to itself are run one by one.
Whether a key changes is tested for each row, since programs often assign a key its own value.

## Keys that repeat

An UPDATE, a DELETE, a MERGE of one row and an upsert are all one thing: given a statement and the row with its key, do nothing, delete, update or insert. `sql/src/keyed_feed` plans that, for all four.

| Option | Why, or why not |
| --- | --- |
| Halve the feed until no key repeats | What upserts did: 118 a second. |
| A feed for each key's first statement, one for its second, and so on | Not built. A key that comes 100 times in a batch costs 100 feeds. |
| Keep only each key's last statement | Not built. It is wrong for `n = n + $1`, for `WHERE version < $2`, and for a value that a CHECK refuses on the way. |
| Read the rows, apply the statements on the coordinator, and write the result | Not built. It takes two statements, and so its own argument about locks and retries. |
| **A recursion in the plan that takes each row through its statements** | One statement, with the locks and retries of any other. A round has no motion, and each row is written once. |

The versions that are never stored are checked in the recursion, and against their foreign keys after it. Where that is not simple, the feed is halved: under a row policy, or when a row changes its partition.
Keys of which one has a tenth of the statements are 12 to 32% slower than distinct keys.

psycopg gives each number the smallest type that holds it, and `$1 * $2` overflows or not by those types. So the text is bound once for each combination, and what depends only on parameters is evaluated at once, into columns.
Most combinations then have one expression, and the others share a CASE. That replaced an array for each parameter in DO UPDATE, which had refused mixed types.

## A feed must not cost more than its statements

The first version was right, but in three ways worse than running them one by one.

| It | Seen as | Now |
| --- | --- | --- |
| Locked the root of a partitioned table | Five UPDATEs of one partition waited for a bulk UPDATE of another. | Its keys prune the partitions, as a lone statement's do. |
| Had up to 4,096 statements, and so could change more rows than a segment names | 1,500 UPDATEs waited for the writer of one other row. | It has at most 1,000. It still locks the table if its keys have more rows than that on one segment. |
| Sent the coordinator a number for each row | Three DELETEs of a million rows each took 0.19 s of its processor, against 0.06 one by one. | The segments count, unless the key is unique: 0.03 s, against 0.04. |

Four UPDATEs of a million rows each, with each key twice, still take twice the segments' time, since the fold finds too many rows and gives up.

## Where the time goes

JDBC sends a Sync after every 255 statements or so, and waits. So 20,000 a second means 12.5 ms for a whole feed, whatever the program's batch.
Before these changes a release build took 21 ms for such a feed of upserts, of which 17 were the coordinators' processor: a third in the kernel and the runtime, and much of the rest in visiting, copying and encoding one expression for each value.

`bench/benchmarks/sink.py --rows 300000`, with eight segments on 12 cores, in batches of 1,000 that each commit. The coordinators of the development build are not optimised.

| Rows a second | Build | psycopg | JDBC |
| --- | --- | ---: | ---: |
| Upserts of distinct keys, before | Release | 18,200 | 11,600 |
| The same | Development | 4,500 | 3,700 |
| All four kinds, with distinct, fourfold and skewed keys | Development | 3,700 to 5,800 | 2,700 to 4,000 |
| Upserts and UPDATEs, two alternating runs | Development | 4,300 to 5,200 | 3,100 to 4,000 |
| The same, with the three changes below | Development | 4,800 to 5,800 | 3,600 to 4,800 |
| PostgreSQL, by psycopg | | 39,000 to 74,000 | |

- A feed's constants travel as one array for each column, which `unnest` takes apart.
- The socket's reader hands over up to 2 KB of short messages at once. It used to wait for the session after every four.
- Bind no longer looks up the time zone for each number and text.

Those three were timed only together, and took 16% off the coordinators' time.

**The arrays had no part in that.** They were skipped for any plan with a volatile call, and every keyed feed has one: the call that fails it. A profile led by `Expr::children`, and a plan with `Values (255 rows)`, showed it.
They are now skipped only for a call whose result varies. In two alternating runs of the development build by JDBC, that took 9 and 11% off the coordinators' time for UPDATEs of distinct keys, and 7 and 12% off the segments'.
For skewed MERGEs it took off 12 and 25%, and 3 and 15%.

A release build from before that, and before the three changes of the last section, gave these, once each on a shared machine.

| Rows a second, with distinct; fourfold; skewed keys | psycopg | JDBC |
| --- | --- | --- |
| UPDATE | 22,900; 18,500; 17,400 | 14,800; 11,700; 11,400 |
| DELETE | 26,300; 22,500; 21,900 | 18,400; 14,300; 14,300 |
| Upsert | 16,700; 16,300; 14,700 | 12,700; 10,200; 8,600 |
| MERGE | 18,100; 14,900; 12,300 | 10,800; 8,200; 7,500 |

The machine was busier for the last two rows. A run of the first two beside the whole test suite gave only 2,600 to 4,700.
A row costs the coordinators 35 to 108 µs and the segments 39 to 264, and the profile is flat. A fold then had up to seven stages, against one, since its recursion ran on one segment.

## A quicker feed

Of the 57 ms that JDBC took for 1,000 UPDATEs, its four feeds were 34, the commit 6, and the driver and its messages 16. So a feed must take under 7 ms. It took 8.5, an upsert's 11, and a skewed MERGE's 16.

| Change | What it removes |
| --- | --- |
| A fold runs on each row's own segment (`local_recursion`) | Five of a MERGE's seven stages. The key is carried through the recursion, so the planner knows that the last versions lie with their rows, and new rows on their segments. |
| No exchange about an empty build side, if the probe side is a few rows that others read too | A barrier among all segments in each fold |
| A recursion compiles its step's expressions once | 9% of all processes' time for skewed MERGEs, all of it on the longest chain's segment |
| A MERGE's keys are not checked again if nobody has written the table since its snapshot | A second query. The feed has inserted only where its search found nothing. A policy, a partition or NULLS NOT DISTINCT keeps the check. |
| Integers and short texts are read without making a column of each, and [a message copies no future](small-statements.md) | A tenth of the session's time |
| The plan is kept | See below |

A user's recursion can be local too, but its rounds then no longer come in order: a LIMIT got the fourth round of one segment before the first of another.
So a query with a limit, a window or an aggregate such as `string_agg` keeps its recursions on one site.

### Keeping the plan

A feed is still bound each time, since its keys choose its partitions and whether it folds. That also leaves DDL, grants and policies nothing to invalidate: they are in the tree.
Its arrays are then blanked and their lengths rounded, and the tree is compared with the session's last four, along with the settings, the members' epoch and the logarithm of each table's size.
The planner is given only the blank tree, so a plan cannot depend on the values. A retry plans anew, and a plan of over 1 MiB is not kept.

A tree that reads the clock keeps its plan for one transaction, since `now()` is folded. At first *every* tree seemed to, because the call that fails a feed is not immutable. That showed as exactly three hits in four by JDBC.

### Results

These are beside a release build from before the arrays, with 300,000 rows, alternately and once each on a busy machine. The new builds have the coordinators' crates at level 2 without link-time optimisation, some at level 1, and none was a release build.
The first has all but the kept plan and the compiled step. The second has those too, but with the fault about the clock.

| Rows a second | Release | First | Release | Second |
| --- | ---: | ---: | ---: | ---: |
| JDBC: UPDATE, distinct | 15,800 | 16,700 | 14,700 | 16,900 |
| DELETE | 19,700 | 20,600 | 18,700 | 19,000 |
| Upsert | 12,600 | 13,600 | 11,400 | 12,500 |
| MERGE | 10,300 | 14,100 | 12,300 | 14,600 |
| JDBC: UPDATE, skewed | 11,800 | 14,100 | 10,900 | 14,700 |
| DELETE | 15,200 | 17,900 | 13,500 | 18,200 |
| Upsert | 8,600 | 11,000 | 8,300 | 13,700 |
| MERGE | 7,600 | 11,000 | 8,100 | 12,200 |
| psycopg: UPDATE, skewed | 17,400 | 21,900 | 18,000 | 24,600 |
| DELETE | 21,700 | 27,500 | 22,200 | 28,400 |
| Upsert | 13,300 | 17,600 | 13,500 | 19,000 |
| MERGE | 12,400 | 17,500 | 13,500 | 21,100 |

**JDBC still misses the target**, and psycopg does for skewed upserts. Two changes have switches, and were timed by themselves on the second build, with skewed keys by JDBC:

| Rows a second | UPDATE | MERGE |
| --- | ---: | ---: |
| With both, in two runs | 17,200 and 16,600 | 14,000 and 13,600 |
| Without the kept plan, which then served three feeds in four | 16,800 | 12,500 |
| Without `local_recursion` | 15,000 | 11,500 |

The others were timed only together.

A release build with all of this, and with the test of the clock mended, was then run three times on 12 cores of a machine that was compiling. Each range is over the three kinds of keys.
The load was lowest in the first run. In the others PostgreSQL fell too, from at least 44,000 to as little as 15,000 and 35,000. **By JDBC only DELETEs of distinct keys met the target, once.**

| Rows a second | First run | Second | Third |
| --- | ---: | ---: | ---: |
| UPDATE by JDBC | 15,700 to 18,600 | 5,500 to 15,600 | 8,800 to 13,500 |
| DELETE by JDBC | 19,200 to 22,700 | 5,900 to 17,000 | 11,000 to 13,000 |
| Upsert by JDBC | 13,200 to 15,100 | 4,800 to 5,900 | 6,600 to 9,300 |
| MERGE by JDBC | 11,400 to 13,900 | 6,000 to 9,200 | 9,500 to 12,600 |
| UPDATE by psycopg | 22,900 to 24,600 | 16,200 to 25,800 | 16,600 to 20,500 |
| DELETE by psycopg | 26,000 to 27,700 | 5,200 to 21,100 | 17,500 to 20,200 |
| Upsert by psycopg | 19,800 to 22,300 | 8,800 to 11,500 | 8,300 to 11,800 |
| MERGE by psycopg | 18,600 to 22,400 | 10,500 to 13,300 | 12,800 to 17,600 |

### On cores of its own

The same command, once, on 29178125b and 12 cores that no other work used. So most of the miss was the machine's load.

| Rows a second by JDBC | Distinct | Fourfold | Skewed |
| --- | ---: | ---: | ---: |
| UPDATE | 26,200 | 24,500 | 23,100 |
| DELETE | 33,500 | 30,500 | 30,800 |
| Upsert | 20,700 | 19,300 | 16,400 |
| MERGE | 19,400 | 18,300 | 15,500 |

**Five of the twelve still miss 20,000.** In a longer run, a feed of skewed MERGEs took 13 ms and a commit 8. Workers had 59% of the processor time, and no function over 2.5%, so no small change was found.

## Generated columns, partial keys and functions

Each of these made a batch run one by one, which [took 150 to 600 times as long](runs/features-of-0.5.md). Tables that a sink writes often have them.

- **A generated column** was computed only as a row was stored, so a later statement or a check would have read a stale value. Each effect now assigns it, as an expression over the effect's other values.
- **A partial key** can be taken or freed without any change to its columns. So a feed fails if an update brings a row into one, or takes a row out while the feed may insert. Soft deletes and changes within the key remain.
- **A user's function** in a check or a generated column is allowed if it is declared immutable and what it is bound to is immutable too. One that reads a table brings a subquery, and is still refused.

Treating the predicate's columns as the key's would have been shorter, but refuses every change of a status. Rows that only enter a key would be safe too, but only if no other row of the feed leaves it, which no single row can tell.
So those still run one by one: 1,000 UPDATEs, of which a quarter entered, took 20 to 24 processor seconds before and after.

| Processor ms for 1,000 statements by psycopg, alternating runs on a busy machine | Before | After |
| --- | --- | --- |
| UPDATEs, with generated columns | 4,150; 3,524; 4,429 | 69; 130; 72 |
| INSERTs, with an immutable function in a CHECK | 3,139; 4,201; 3,842 | 50; 61; 50 |

Longer runs of the random batches found two differences from PostgreSQL in upserts, neither of which was reduced further. An error in a proposed row's generated value was not raised, where nothing needed that value. The random tables now have no such column.
And with `FEED_SEED=4 FEED_ROUNDS=56`, a row policy gave 42501 where PostgreSQL counted no row. The likely cause is that it is tested before DO UPDATE's condition, on purpose.

## How it was checked

`sql/feeds.rs` sends random batches of 21 statements' forms to 14 kinds of table, and to PostgreSQL, and compares every reply and the rows.
It first passed while every upsert fell back to running alone, so another test counts the statements that ran.
Its seed is fixed. Longer runs found three differences. A lone statement has each of them too, and none stores a wrong row:

- PostgreSQL folds constants at Bind, and so reports their overflow earlier, and even if no row matches.
- An upsert that meets a hidden row gives 42501 even if its WHERE is false, [on purpose](row-security.md#writes). `FEED_SEED=4 FEED_ROUNDS=56` meets this, and a change to the lists could make the default seed meet it.
- A proposed row that conflicts does not compute a generated column that neither a constraint nor `excluded` reads, so it misses that column's error. The value is not needed, which rule 7 of volatile calls allows.
  The random tables therefore have no expression that divides by a column. A test of fixed batches has one, for versions that would be stored.

Four sessions raced 48 batches of UPDATEs, upserts and MERGEs over 138 keys, with no error, and the table's sum was that of their counts. The fault checks send all three kinds.

## What is left

- JDBC needs a quicker statement still. Of a session's time for upserts, binding is 18%, sending the job 16%, and locking the rows 9%. An upsert binds each row's values apart, and the plan is encoded anew for each segment.
- Each segment decodes the plan and compiles its expressions for each feed, which is about a sixth of its time. It could keep them too.
- RETURNING is not gathered, nor are different statements that alternate.
