# Partitions in SQL

## The problem

A table was already [a list of partitions](layout-in-the-log.md), but only a test setting could make one. SQL needs each partition to have a name, an owner and a lock,
and a shop with ten years of days has 3,000 of them. The options below were weighed by arithmetic, and only the chosen ones were built.

## Where a partition is kept

1. **A table for each**, as in PostgreSQL. Names, grants and views come free. But 3,000 copies of 100 columns are about 9 MB, more than one transaction may define,
   and every ALTER would have to reach them all.
2. **Inside the table**, changed by replacing it. Adding a day would log the whole list twice, 400 KB. Restoring a dump in one transaction would pass the limit at about 340 partitions,
   and two transactions could not each truncate their own.
3. **Only small relations**, with the table's list derived from them. Then `Table::storages` would be empty for a partitioned table, and whatever forgot that would lose its files.
4. **Both**, which we chose. The table keeps the flat list of storages and bounds, so compaction, reclamation and backfill did not change. A small relation gives each partition its name.
   A `Repartition` changes only what it names.

Code that is handed a partition's name gets a table with only that partition's rows. That is why reading, loading and updating one needed almost nothing.

## Pruning

A row id counts the files of the partitions that a scan lists, and the delete above it must count alike. We first meant to keep the positions of pruned files.
Instead the binder prunes the target of an UPDATE or DELETE, and gives the scan and the write the same shorter table. It had to know those partitions anyway, to lock them.
The planner prunes every other scan, and sends no bounds with it.

Nothing new prunes while running. Every file lies within its partition's bounds, so the zones that a join's filter is tested against are at least as tight.

## Small files

A file of under 64 KiB is kept in the log, within a budget that the store recounts from time to time. The recount missed a running statement's files, which had never been more than one.
Ten million rows into 3,000 partitions thus outgrew a write set, and failed. A statement now keeps at most 4 MiB of its files there.

## Locks

Locking every partition for an INSERT into the table would be 3,000 requests. So the locks became hierarchical, with intention modes. They are no longer in one order of strength,
and a holder now has a set of them.

Compaction locks only at its end, and meanwhile its table may have been attached to another. Its old lock would then not keep out an UPDATE of the new parent.
So it works out its locks again once it has them, and gives up if they have changed.

## A load that touches every partition

The writer kept four files open and closed the oldest. With rows in no order that made a file of a row or two for every partition in every batch, all listed in memory until the commit.
Now the overflow is sorted by partition. A partition is opened directly only once, so a statement leaves it two short files at most.

Rounds undid that: 128 MiB over 3,000 partitions is 43 KB a file, 125 times in a night. Making every round of a partitioned table long would cost the usual load, which touches one day,
its cheap failover. So rounds lengthen only after one has touched many partitions.

## Attaching

Files know columns by number, so a table with another history of columns cannot simply be adopted. A map of numbers for each partition would have reached scans, patches, compaction and statistics.
We copy the rows in that case, with the code that SPLIT needs anyway, and make `LIKE` keep the numbers so that the usual staging table is never copied.

The check of the rows runs at the latest snapshot even under REPEATABLE READ. At the transaction's own, a SPLIT would have left newer rows behind.

## What was not done

- Statistics are of the whole table, and are gathered again after each change to its list.
- A commit through the table's name lists all of its storages, 27 KB for 3,000.
- SPLIT DEFAULT copies the whole default partition, not only the rows that move.
- A row with no partition fails the load with its key, but not with its file and line, and is not counted as a reject.

## Finer differences

- DROP INDEX accepts the name of a partition's index that was dropped or skipped. Both sides of an EXCHANGE keep their order of columns, defaults and NOT NULLs.
- A partition's own check that has the name of an inherited one is given another when the partition leaves, and by LIKE.
- A partition that has a comment on an inherited check lists it, as local, so that a dump keeps the comment.
  If it is NOT VALID, dropping it there takes off just the comment. In an EXCHANGE, comments go with their checks.
- A partition may have a comment on a key of its table, under PostgreSQL's default name for it, such as `sales_2024_pkey`.
  Only then do the catalogs list that key and its index. ATTACH, DETACH and a dump keep the comment.
  For a dump's sake, `ALTER TABLE ONLY` on the partition may add that very key, which does nothing, or drop it, which takes off just the comment.
