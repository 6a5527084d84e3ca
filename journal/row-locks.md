# Row locks

## The problem

UPDATE locked its table. With each transaction held for 20 ms, one writer committed 38 times a second and 64 writers 39 (build 7e1e6aaf). The ceiling is 64 times the one, about 2,400.
The lock could not just go: a prepare sees only committed deletes, and compaction and patches relied on it too.

## The options

Only the third was built, so the others have reasons and no numbers.

1. **Claims on the segments**, with a transaction's bitmap of deletes as its lock. That is exact and has no size limit. But segments know nothing of savepoints or failed attempts,
   claims would have to survive a failover and follow compactions, deadlocks would span processes, and a key that is not yet stored has no position.
2. **Locks on the values in WHERE**, taken before the statement. Nothing ever runs twice, but only `key = constant` gains.
3. **Run first, and then lock hashes of the rows at the leader.** Queues, deadlocks, savepoints and failover are the lock table's as they were. It costs a second run after a real conflict,
   and about 500 bytes a lock, so large statements escalate.

A row's name is its key's hash, and not its position, which changes with every compaction and every update.

## What that forced

- **Compaction may not wait for writers of rows.** If it queued for the table behind one long transaction, every writer would queue behind it. It now excludes only commits in flight, and deletes follow their rows as they did under REPEATABLE READ.
- **Escalation must not cost a lone writer a second run.** So a large statement runs to its end, patches and all, and is kept if the table's lock is free and nobody changed a row meanwhile.
- **Two escalations would deadlock on different rows**, which neither PostgreSQL nor table locks do. One goes on unlocked and commits alone.
- **A statement locks in the order of hashes**, and a transaction in its own. So a waiting statement gave up its own rows if that ended a deadlock. That could starve it, so it now [gets them together](row-sets.md).

## The results

| Commits a second | 1 writer | 64 writers | Ratio |
| --- | ---: | ---: | ---: |
| UPDATE, median of three runs | 37 | 1,768 | 48 (34 to 53) |
| INSERT, one run | 35 | 1,947 | 56 |
| ON CONFLICT DO UPDATE, one run | 33 | 754 | 23 |

At 64 writers an UPDATE takes 6.3 to 8.0 ms of processor time over the whole cluster, and an upsert 18.6. The run that gave 34 was on a host that was starved.

One writer without a pause, in commits a second, over two quiet runs of 3 s:

| | 7e1e6aaf | With row locks |
| --- | ---: | ---: |
| UPDATE | 189, 202 | 173, 167 |
| Keyed INSERT | 143, 122 | 147, 134 |
| Upsert | 142, 120 | 121, 114 |

So a lone UPDATE takes about 0.8 ms longer, which is 3% with the 20 ms hold. That misses the aim of no loss. The two builds differ in more than row locks, and the share of each change was not measured.
Reading the keys back on another thread is the likely cost, and hashing them as they pass through the plan would save it. A writer already skips its second snapshot if nothing committed while it locked.

## What was wrong at first

- ON CONFLICT locked only the rows that it changed. PostgreSQL's isolation specs then differed in 8 permutations: DO UPDATE ... WHERE went by a version that was being replaced. The session now hashes the proposed keys, and none of them differs.
- 64 keyed inserters were only 2.4 times as fast as one, on an unoptimised build, and nine in ten were "planning". Statistics that include uncommitted rows are not cached, and the key's check was the table's only reader.
  So each check gathered them under the table's mutex. After a small write they are now gathered without it, and cached.

## Where a lone writer's loss is

Three clusters took turns at single UPDATEs on one busy machine, 600 each. The statement's median was 5.12 ms on 7e1e6aaf, 5.59 on da112d48, and 5.64 there with `ledgerline.row_locks = off`. COMMIT took 10.3 to 10.4 on all.
So **the guess that row locks cause the loss was wrong**. A profile shows it spread thinly over parsing, planning, admission, decoding and the scan, with no function above 0.6%.
Rows are now named on the worker that changed them, which saves two wake-ups. That gain was not measured.

## Finer points of waiting

- A statement holds none of its rows while it first waits. Later writers of those rows wait behind it, unless it is waiting for them.
- As in PostgreSQL, an error in ON CONFLICT, in RETURNING or in what reads a write in WITH is raised only after the wait, and only if the row still causes it.
  So is that of a MERGE which matches a row twice.
  Unlike PostgreSQL, an UPDATE that has RETURNING, or is in WITH, also waits before it raises an error of its SET list or of a check.
  Any other error of an UPDATE or a MERGE is raised at once.
- Two waits are wider than PostgreSQL's: that of DO NOTHING for a transaction that changed too many keys to lock them, and that of a MERGE by other columns.
  So that these cannot deadlock, the statement does not wait for a transaction that is waiting for its own, directly or not. It still waits for all the others.
- As in PostgreSQL, the MERGE then does not find a row that the skipped transaction has inserted, and DO NOTHING gets 40P01 if that transaction has deleted or
  changed a key that it proposes.
  If it has deleted too many keys to lock them, it is enough that any open transaction has changed a row with such a key, even in a statement that it has rolled
  back.
- A large statement that takes the table's lock is run twice only if another changed rows of the table while it ran, or still has some locked.
- In `pg_locks`, a key lock has the oid of the table's first key. A `tuple` that stands for many is the columns that a MERGE goes by, or the keys that a large
  statement has freed.

The table under "The results" is from `bench/benchmarks/row_locks.py`.
Its writers change different rows of one keyed table of a million rows, and hold each transaction for 20 ms, on 8 segments and their mirrors on one AMD EPYC
machine of 32 cores.
