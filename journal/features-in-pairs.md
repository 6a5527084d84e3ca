# Features in pairs

Most bugs that the suite misses lie where two features meet. There are too many pairs to try by hand, and the fault rig gives each feature its own tables.

## A model for clients that contend

`bench/robustness/pairs` mirrors each transaction on PostgreSQL. One client alone would meet no lock, and several that share rows have no one right answer.
So clients share tables, but each has its own rows, and its own column of the rows that all change. They contend for locks, files and keys, and each one's data
still follows from its own statements. A lost update shows in the loser's column, and a leak as another client's rows. DDL is drawn only in forms that keep every row,
so PostgreSQL need not run it. Each client keeps its states with their times, which judges reads of the past, clones, restores, followers and dumps alike.

An UPDATE from outside, and a policy that was switched off, were each reported within five seconds.

## What found what

All of this was on 124d661f.

| Method | Size | Bugs |
| --- | --- | --- |
| The driver, amid growth, restores, kills, a slow and full disk, an upgrade, a rollback or a promotion | 80,000 statements in 11 runs | No wrong row. Concurrent clones took the same names. UNDROP missed its own transaction's DROP, and could give an older table. |
| The same, with one host's files damaged | One run | `backup` failed, and a read of history gave XX001, though the other copy was sound. |
| Each of 15 ALTERs racing each of 15 writes, three ways | 675 cases | None |
| Each of 26 changes racing each other, two ways, against both serial orders | 1,352 cases | None |
| Every kind of object through growth, restores of other shapes, several disks, a rollback and old disks that return | One script | None |
| Stage copies on a disk that fills | 30 queries | None |
| Reading the code of CLONE and UNDROP, and cases by hand | About 200 statements | Six, below |

- A policy that came back found its tables and functions by name, so a role that had taken the name saw every row.
- For the same reason, a past moment could not be cloned under a newer policy.
- UNDROP under REPEATABLE READ could bring back an earlier drop's rows, and so lose later ones.
- A clone under REPEATABLE READ had sequences behind the transaction's own rows.
- A temporary clone left a partition in a permanent schema, which went into dumps.
- A writer that was open across a rollback read without its own rows, until its COMMIT failed.

So random mixes showed that rows survive, and the bugs were in what an old definition or snapshot means today. Each needed three or more particular steps.

## Choices

**A namesake** may stand in for a dropped table or function only if it has the old one's owner, the table's owner or a superuser. Refusing every namesake
would make a table impossible to undrop once a function of its checks had been dropped and made again.

**A damaged file** is fetched by the archive's round itself. A first version waited five seconds for the background repair, which fails on a busy machine and
wastes that time when both copies are damaged.

## On feba0023

The driver found two more. `up --hosts` returned without starting a host that only another added host had heard of, which is mended.
And a clone of the past gave XX001 for a file that was damaged on one copy. `storage::statement` copied a file that it could not link, and then checked it without asking the other copy. It now asks.
