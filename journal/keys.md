# Keys, MERGE and ON CONFLICT

Most CREATE TABLE statements of Greenplum users that failed here named a key. SQLMesh could not make its own state tables, and dbt could not merge.
Files never change and there are no trees, so a key had to be enforced some other way.

## How a key is checked

| Option | Why not, or why |
| --- | --- |
| A tree or hash index on each segment | A second stored structure that must be mirrored, paged, compacted and recovered, and random writes in a 3 TB load. Not built. |
| An anti-join inside the plan of each write | It sees neither the statement's own duplicates nor what the same statement deletes, and COPY's rounds are separate plans. Not built. |
| **A second query, once the rows are stored** | One mechanism for INSERT, COPY, UPDATE, MERGE and ALTER. It gets the joins' spilling, run-time filters, zones and Bloom filters for nothing. |

The query is `table ⋉ new rows, GROUP BY key HAVING count(*) > 1`. The only new part is a scan of "the files since statement n" or "since commit n".
The files of a patch show only their changed rows, or every UPDATE of a key would check whole files.

The query would work for any key, by moving rows. Keys without the distribution key were hints at first, for fear of shuffling the table's column on every write. [That was reversed](foreign-keys.md).

## Racing writers

A lock for each key value does not fit in memory for a night's load. A lock on the table for the whole transaction would let one loader run at a time.
So writers are optimistic. Each checks its statement without a lock, and before COMMIT takes one lock and checks again. The second check starts from whichever
is cheaper to find: its own rows if they are few, and otherwise the files that others have committed since, which are usually none.
The price is that the loser hears at COMMIT, where PostgreSQL would have made it wait.

ON CONFLICT cannot be optimistic, since clients use it precisely so as not to fail. It takes the lock before its snapshot, and then needs no check of its own key.

Two mistakes were found by reading, before any test. A REPEATABLE READ transaction checks at the latest snapshot, where a compaction may have moved the rows that
it deleted, so its deletes now follow the move. And a rewrite in the same transaction mixes the racer's rows with its own, so the rewrite checks those keys in full.
A review found a third: an UPDATE does the same to the racer's row, so after any delete the second check starts from the transaction's own rows.

## Partitions

A key that lacks the partition key could have been a hint. But a write that names a partition sees a table of its own, in which that key would look enforced. So it was refused, as in PostgreSQL, until cluster version 4, where such a key is checked in the whole table.
All partitions share one key lock, and COMMIT checks again in the whole table. A partition may leave its table before then, so ATTACH, DETACH and EXCHANGE make that check first.

## MERGE

An operator that deletes, updates and inserts would need its own placement, since the three kinds of row go to different segments. Instead the join is kept as a WITH query, and
an ordinary DELETE, UPDATE and INSERT read it in turn. The planner learned nothing but to look through that WITH for unchanged columns. The cost is one copy of the night's rows, which may spill.

That made two deletes of one table in one statement possible for the first time. They must share the set of deleted rows, and a patch must not bring back the rows
that the earlier one took. A patch deletes its whole file, so only a table's last write in a statement may be one.

## What it costs

Milliseconds of processor time over the whole cluster (3 hosts, 6 segments and their mirrors, the tests' build, a busy machine, a clock of 10 ms) for a night of 100,000 rows.
In the merges, about half of them update a row. *Recent* keys lie around the table's end, and *scattered* ones are spread evenly over it.

| Rows in the table | 2 million, recent | 20 million, recent | 2 million, scattered | 20 million, scattered |
| --- | --- | --- | --- | --- |
| INSERT, no key | 40 | 50 | 50 | 40 |
| INSERT, with a key | 80 | 70 | 80 | 180 |
| MERGE | 70 | 70 | 130 | 430 |
| ON CONFLICT DO UPDATE | 80 | 90 | 100 | 320 |

So a recent night costs the same in a table ten times the size, and a scattered one does not. The key adds 18% to a first load of 20 million rows, and 3 to 5 ms to the 6 or 7 that one row takes.

## `currval` after a parallel INSERT

One run of the SQL tests in three gave a `currval` of 79,563 for 80,060. Segments draw at once, the leader's replies overtook each other, and the session remembered whichever came last.
A query's draws now take turns. That costs a trip to the leader for each batch, one after another, and was not timed. The test that found it catches the race only now and then.
