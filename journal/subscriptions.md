# Following PostgreSQL

## The problem

Nothing kept a table in step with the database that its rows come from. A tool that replays changes one statement at a time gets 118 to 439 rows a second,
and shows readers half of a transaction. The target is 50,000 changes a second, seen within ten seconds, each exactly once.
[The manual](../docs/subscriptions.md) says what was built. Unless a number is given, an option below lost by reasoning and was not built.

## The library

| Option | Why it lost or won |
| --- | --- |
| `pgwire-replication` 0.5 | Its TLS feature turns on rustls's default features, and so a second cryptography library for the whole program. It has no COPY, and leaves row messages undecoded. |
| `pg_walstream` 0.10 | Its TLS is that second library, or else libpq. |
| `tokio-postgres` | It cannot open a replication connection. Its connection strings lack `verify-full` and `sslrootcert`. |
| Polling `pg_logical_slot_peek_binary_changes` | It needs no such connection, but always starts at the confirmed position, which is held back for the archive. |
| **`postgres-protocol` with `tokio-rustls`** | Both were in the tree already. They give framing, SCRAM and MD5. The decoder of `pgoutput` is ours, and has a fuzz target. |

## Where the position is kept

| Option | Why it lost or won |
| --- | --- |
| Only in the slot | A crash between our commit and the confirmation repeats changes. |
| A row of a table | It commits with the rows, but it can be dropped, cloned or restored alone, and each batch would pay for one more UPDATE. |
| **The catalog** | It is part of the commit record, so backups, followers and rollbacks carry it with no code of theirs. |

The change says which position and which revision of the definition it starts from. That one comparison fences a deposed leader's worker, settles a commit
whose outcome is unknown, and makes DISABLE take effect when it returns. So workers need no lease, and are not waited for. The reason for a stop is kept
there too, which lets any coordinator show it without a call to the leader.

## When the publisher may drop its log

PostgreSQL does not refuse a client that asks for changes from before the slot's confirmed position. It starts later, and says so only in its own log.
So safety is a check of ours: the slot must not be ahead of the tables. It is made again over a second connection once the slot is held, since another
subscriber could move it between the first check and the start. When to confirm then decides only how often a subscription has to stop.

| Confirm a position | What follows |
| --- | --- |
| When it is committed | Every unplanned promotion loses about ten seconds that the publisher has dropped, and needs a new copy. |
| When it is archived | A promotion or a rollback goes on. A broken archive fills the disk of the operational database. |
| When it has left the archive's 35 days | Any restore goes on, and the publisher keeps 35 days of log. |
| **When it is archived, or after 15 minutes** | A new copy is needed only if the archive and then the site fail. |

Two things follow from the check. An idle subscription must commit a position before it confirms it, which it does every five seconds. And a publisher's
fast shutdown waits for its subscribers to confirm everything, so it would wait for our archive. It settles for the received position if it is told of
no flush, and that is how its requests for a reply are answered.

**A rollback takes positions back while commit numbers go on.** A worker that outlived a quick one saw the archive pass the commits that had been undone, and confirmed their positions.
The subscription then stopped with 55000, as it should, but needed a new copy. It showed once, by chance: the whole rollback had to fit between two looks of the supervisor, 200 ms apart.
The first guess, an idle advance that was confirmed before its commit, was wrong. Ending workers at a rollback would only have narrowed the gap. So a worker now reads the archive's end, then the catalog,
and confirms only if that still has its own progress. The test holds the supervisor and the worker across the rollback, and fails without that look at the catalog.

A subscription names the one cluster that may use or drop its slot. A promotion passes that on in its own commit, and a restore does not.
Disabling subscriptions in a restore would not have been enough, since the natural thing to do in a clone is to drop them, and that drops the slot.

## A slot that nobody knows of

CREATE made its slot and then committed. A failover between the two left a slot that held the publisher's log for ever, and that only the next CREATE would name.

| Option | Why it lost or won |
| --- | --- |
| Take over a slot of that name at the next try | It may be another subscriber's, and there may be no next try. |
| Commit first, and make the slot afterwards | Making one waits for the publisher's open transactions, so every cancel would leave a subscription behind. |
| **Make a temporary slot, commit the subscription disabled, copy the slot, and commit again** | The long wait leaves nothing. After it, whatever is left is a subscription, and DROP removes both. It needs a second slot for a moment. |

The name is free when the wait begins, but two clusters that wait for one transaction both come to copy. The loser was left with a subscription that named the winner's slot, and was told to drop it.
It now takes its subscription back. A DROP in the moment between the first commit and the copy still finds no slot, and leaves the one that is then made.

Two other known issues stay, since neither is ours to mend. PostgreSQL 15 cannot decode a change under a publication that was made after it. And two copies of one cluster's folders differ in nothing by which one could know that it is the copy.

## Applying changes

| Option | Why it lost or won |
| --- | --- |
| A statement for each change | A hundredth of the target. |
| Delete every changed key, and insert the last versions | An update does not send the long values that it left alone. Columns that exist only here would be reset. |
| One MERGE or upsert by the new key | It cannot say that two rows swapped their keys, and needs a key here. |
| **Follow each row from its first identity to its last version** | The changes become independent: one DELETE, one UPDATE and one COPY for each table. |

The first two join to a temporary table that is distributed like the target. It is emptied by DELETE, since a TRUNCATE would put a definition in the
coordinators' log for each batch. The counts of both are checked, so a table that has drifted is noticed at the first change to a missing row.

Sets lose the order among tables, which foreign keys need. Sorting the tables fails for cycles, and for a key that is deleted and used again. Not checking,
as PostgreSQL does, would break plans that rely on an enforced key. So they are checked at the commit, and their actions are left to the publisher.

Version 2 of the protocol streams open transactions, which we would have to spool. Version 1 leaves that to the publisher. A large transaction is applied
in sets of bounded size, within one transaction here.

A set cannot say which transaction broke it. Replaying it one transaction at a time could take tens of thousands of commits, so the batch is halved
until one is left. That takes at most 13 batches for 1,000 transactions, and all before the culprit are applied.

## The first copy

PostgreSQL copies each table from its own snapshot, and lets readers see them as they finish. Here all come from one snapshot and commit together,
with the other tables' changes up to that snapshot. The price is that a failover begins a long copy anew.
A table that the publisher rewrites after the snapshot looks empty to it, so the tables are locked first and their files compared.

## Results

`bench/benchmarks/subscription.py`, once each, on 12 cores that the cluster of eight segments shared with PostgreSQL and pgbench. The machine's other cores were busy.

| Build | Changes | A second | Median lag | Worst lag |
| --- | --- | --- | --- | --- |
| Release | Half by pgbench's transactions, half by updates of 1,000 rows: `--scale 10 --seconds 20 --changes 60000` | 60,648 | 0.5 s | 0.8 s |
| Release | `--scale 10 --seconds 15 --changes 400000 --bulk 0.95`, under `perf` | 344,119 | 4.7 s | 8.5 s |
| Release | Beside the close's 40 clients on 10 million events, whose answers were not checked: `--scale 10 --seconds 25 --changes 55000` | 47,441 | 2.8 s | 4.9 s |
| Development | Half and half, `--seconds 40` | 49,728 | 0.6 s | 1.3 s |
| Development | Only pgbench's, with `--bulk 0`. PostgreSQL did not reach the 50,000 that were asked for. | 29,608 | 0.6 s | 0.9 s |

The rate that the script prints is the one at which PostgreSQL *made* changes. A figure under the target with a small lag says that the publisher was short of processors, and nothing of the subscriber.
In the second run the lag grew, so that is beyond the limit, though which side set it is not known: PostgreSQL took 22% of the cores, and the coordinators' sessions 6%.
The applier's profile is flat, with `NetChanges::add` at 8% and `write_cell` at 5%, so nothing in it was changed.

The first copy of 1,000,000 rows took 0.6 s. A table that is far larger than the page cache has not been tried.
Tables are written one after another. On a development build and a busy machine, a transaction that updated, deleted and inserted in each of 300 tables
took 18 to 25 s to arrive. With the coordinators optimised it took 11 to 15 s. See [many tables](#many-tables).

A wrong first version asked for 64 KiB of free buffer before each read. A decoded value keeps its buffer alive, so each small transaction would have
held a buffer of its own, and only its few hundred bytes would have been counted. A buffer is now filled before the next is made.

`bench/robustness/faults --subscription --faults 24 --clusters 3` passed with a release build, at its first try: 27 faults, 33 crashes of the publisher, 498 snapshots and no problem.
The longest time without commits was 7.4 s, and the peaks were 195 MiB for a coordinator and 131 for a segment.

Earlier runs had failed, with a development build and seven to nine runnable threads for each core. Other clients gave up after 40 s, mostly on a cursor that calls `setval` for each row.
The subscription was not the cause: `--features` with the same seed failed that check just as often, 17 times. One such run, of `cut_host leader`, had no twin, so its cause is not known.

## Many tables

A release build took 30 processor seconds for a batch of 300 tables. The guess was a square in the transaction's tables, but the profile was flat: each of five statements costs about 5 ms on eight segments, however few its rows.
The options were first timed as a client's statements, twice, on 100 tables with five changes of each kind.

| For each table | Milliseconds | Of processor |
| --- | --- | --- |
| COPY to the stage, DELETE, UPDATE, emptying the stage, and COPY | 27.3, 27.2 | 99, 96 |
| A stage that is not emptied, one MERGE for deletes and updates, and COPY | 18.5, 17.8 | 65, 64 |
| That stage, and one MERGE for all | 15.8, 15.6 | 58, 60 |
| No stage: DELETE and UPDATE from a list, and COPY | 15.4, 14.9 | 51, 50 |
| **No stage, and one MERGE** | 9.7, 10.1 | 35, 36 |

The values are parameters, so that no row shows in a statement's text. Every segment gets them all, so sets of over 64 KiB are still staged. So are those without a key here, since one count must show that each change found its row.
A cast would cut a long string that COPY refuses, so strings are cast without their length. If a MERGE fails, the next try stages the same changes, and the error that is shown is as before.

`bench/benchmarks/subscribed_tables.py --seconds 20`, with release builds in turn, on 12 cores that no other work used:

| | Median lag, s | Worst lag, s | A batch's processor seconds |
| --- | --- | --- | --- |
| 29178125b | 16.1, 13.9, 14.6 | 22.6, 20.0, 20.1 | 31.8, 30.4, 29.8 |
| With the MERGE | 6.1, 6.0, 5.3 | 8.6, 8.5, 8.8 | 12.5, 12.5, 10.9 |

On cores with six runnable threads each, the worst lags were 127 and 52 s. The lag still grows with the number of busy tables, and would pass 10 s at about 350 (computed).
On a table of ten million rows, the MERGE took about as long as an UPDATE from a stage and an INSERT, for 10 changes and for 1,000.

## What an independent review found

| Trial | Result |
| --- | --- |
| The publisher renames a table and makes another under its name | REFRESH wrote both into one table. It now refuses. |
| REPLICA IDENTITY FULL on the partitions, published through a root without it | It stopped for good. Such a table's rows are now matched whole. |
| A URL after a comment, or in double quotes | Its password showed in `pg_stat_activity` or in the syntax error. |
| A row of 300 MB | SKIP could not pass it. Its bytes are now read and dropped. |
| FORCE ROW LEVEL SECURITY | It said that rows were missing. It now names the policy. |
| 1,477 random transactions with changed keys, long values, duplicates, savepoints and prepared transactions | Each snapshot had the digest that its last transaction stored. |
| The leader's host is paused | It went on after 21 s, when the publisher freed the slot. After a kill it took 5 s. |
| Growth, a retirement and a drain, or a small close, under pgbench | The tables were equal, and the lag stayed under 6 s. |

A publisher that was put back to a snapshot went unnoticed once its log had regrown past the position. Its identity and timeline stay the same, and a slot also goes back after an ordinary crash, so neither tells.
Each stream now begins with an overlap (`subscriber/src/overlap.rs`): from the last applied transaction, or from the slot's position if that is later. It must hold that transaction, with the same commit time, and no other.
The price is that one transaction, which may be large, is sent again at a reconnection, unless it was confirmed. When the list of publications changes, the overlap is first checked under the former list. Later ones never reach back past that change.

An independent review then found a false alarm: PostgreSQL may not send a transaction again if a publication was altered while it was open.
Skipping the check whenever the published tables have changed would have cured that, but would also have let a real snapshot pass, so the stop stays. It is not final, and SKIP of that transaction vouches for the log.

The stop has since been narrowed. The transaction may be absent if the publication is newer than the slot's `catalog_xmin` *and* the server has run ever since that commit, which rules out a disk that was put back.

## Three loose ends

- **A DROP during CREATE left a slot.** The DROP found none yet, and the CREATE then made it. The CREATE's second commit now always conflicts with a DROP, and it removes its slot if the subscription has gone.
  A coordinator that dies just then can still leave one.
- **A copy of a cluster's folders can take the slot, but neither side then misses a change.** This is from reading the code. CREATE stores the position, and a worker compares the slot with it again once it holds the slot, when nobody else can move that.
  So whichever is behind stops, as in the test of a slot that has moved on. Nothing in the folders tells a copy from a cluster that was moved.
- **A newer publication cannot replace a dropped one for the changes between them.** The publisher looks it up as of each change. To pass over those would lose them, so the stop stays, and has a test.

[Membership and identity](subscription-membership.md) has what was changed after release 0.5.
