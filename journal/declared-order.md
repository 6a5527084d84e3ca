# A declared order

## The problem

Zones prune only while rows lie in about the order of a column, and nothing kept them so. One late row in thirty widens every block to a month,
and a back-dated load or an unsorted extract makes a range of dates read everything.

## The spelling

PostgreSQL has `CLUSTER t USING index` and `ALTER TABLE t CLUSTER ON index`, and Greenplum has both for its own tables. A table option would have been ours alone,
and would need a form for `ALTER`, the catalogs and dumps. So the order is a clustered index, although the index is otherwise a Bloom filter.
A leading integer, date or time gets no filters from it, since zones then do better.

## Deletes that race with a sort

Compaction takes no lock while it works. A delete follows its row by the row's rank, which sorting breaks. We weighed four answers, and built the last.

1. Fail the sort if any of its rows were deleted meanwhile. A table that is corrected every second would never be sorted.
2. Put the map from old places to new in the log. It takes three or four bytes a row, and lives until the oldest snapshot passes. A close that holds a snapshot
   while a table is sorted would keep a map of the whole table in the manifest.
3. Recompute the map by sorting the old files' keys again. It needs no storage, and costs a sort for each commit that needs it.
4. Keep the map in a temporary file of the primary that sorted, and log only that there was one.

The fourth works because of who needs the map. The sort itself does when it commits, and it dies with its primary anyway. A READ COMMITTED writer never does: it
takes the table's lock and then its snapshot, and a sort commits under that lock. That leaves a REPEATABLE READ transaction that began before the sort, and it may
fail with 40001 after a failover. The cost is that preparing a transaction with deletes may now read the disk, so it no longer holds the store's lock throughout.

## Which files to sort

A table may be far larger than any one step, so a step must be bounded and still lead somewhere. Merging each late file into the files that it overlaps, as a
levelled tree does, rewrites the whole table for a few late rows. Merging whole runs by size has no bound on a step.

So a new file is first sorted by itself, after which it costs a narrow query one block. Files are then merged only when four or more share a key and are alike in size
and in *span*, the number of other files' ends within their range. Each merge makes a row's file several times larger or several times narrower.
`CLUSTER` then sweeps once more from the least key, until nothing overlaps. A model of the rule, in `storage/src/clustering.rs`, gives these:

| 300 loads of a full file | Times that a row is rewritten | Most files that share a key |
| --- | --- | --- |
| Keys in no order | 5.7 | 9 |
| The same, and then `CLUSTER` | 7.4 | 1 |
| In order, each followed by 6% of rows from any earlier time | 1.14 | 15 |

The bound is an argument and a simulation, not a proof: a new load can widen the spans of old files.

## Measured

On one VM of 8 cores with 8 segments, `bench/benchmarks/writes.py` on `wide` at a million rows, with
`CREATE INDEX i ON parcel_event (consignee_id)` and `CLUSTER parcel_event USING i`:

The sort took 8.2 and 8.3 s in two runs, and 61 processor seconds, where loading the same rows took 42 and 50. A primary peaked at 102 MiB.
A query on half a percent of the consignees went from 0.10 processor seconds to 0.01. Sorting was not measured beside 40 clients, or on more than 100 MB a segment.

## What was not done

- A file that arrives in order is rewritten once all the same, and so is a sorted file that compaction only thins. Zones could show that it needs no sort.
- The sort spells out dictionary text, so a step's temporary files can be many times its 256 MiB.
- A file that is patched while it is being sorted is sorted again later. Large updates that never pause keep the background from sorting it.
  At first they also kept `CLUSTER` from ending, or let it end with the patched files unsorted, as an independent review found. It now takes the table's lock for the step after a race.
- `DESC` is not kept.
