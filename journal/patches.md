# Updates as patches

## The problem

An UPDATE was a delete and an insert of whole rows. Setting one number in a third of a wide table decoded and encoded a third of all its text, and left every file
a third empty, so compaction then did the same to the rest. An independent review measured 26 processor seconds and 40 more, against DuckDB's 0.39.

## The options

1. **Deltas**: a list of rows and new values, merged in by each scan. It is the cheapest to write. But every reader of a block must learn of it: zones, Bloom filters,
   totals from metadata, fetches and top-N bounds. A mistake in any is a wrong answer.
2. **Copy** the unchanged columns' encoded bytes to a new file. Readers do not change, but the whole table is written, flushed and mirrored again.
3. **Share** them. The new file holds only the changed columns and a footer, whose offsets begin where the old file ends. The two, end to end, are an ordinary file.

Only the third was built. No code that scans changed, and the storage layer learned that a file may have a *base*, which it must keep, fetch and scrub too.
A second patch takes over the first one's columns, so there is never a chain.

To the manifest, a patch deletes all of the old file's rows and adds a file. Snapshots, savepoints and a compaction that races with it therefore needed nothing new.
That alone would fail any older REPEATABLE READ transaction that touched the file, so the old file also names its successor and the rows that changed, and other rows are followed there.
A REPEATABLE READ transaction does not itself patch, because it would conflict with any change to the file.

The choice is made for each file, once the changes are known and sorted by row id: a patch if it is at most eight times the size of the rows that it saves moving.
That factor is a guess at the fetch and the later compaction, and was not tuned. Either way the plan no longer reads or carries the other columns.

## Measured

Processor seconds of the whole cluster, on one VM of 8 cores with 8 segments, for `wide` at a million rows (818 MB):

    bench/benchmarks/writes.py "UPDATE parcel_event SET freight_charge = freight_charge + 1 WHERE event_id % 100 = 7" \
        "UPDATE parcel_event SET freight_charge = freight_charge + 1 WHERE event_id % 3 = 1" "VACUUM parcel_event"

| Three runs each | Before | After | DuckDB, one run |
| --- | --- | --- | --- |
| 1% of the rows | 1.15, 1.53, 1.44 | 0.16, 0.20, 0.20 | 0.044 |
| A third | 8.6, 9.9, 10.7 | 0.14, 0.17, 0.18 | 0.049 |
| VACUUM or CHECKPOINT afterwards | 15.6, 18.0, 18.8 | 0.01 | 0.048 |

## What it costs

- The replaced values stay on the disk until the file is rewritten, and so does the old footer. Each patch writes a whole footer and all of the file's statistics.
- A patch rewrites the columns of earlier patches. Once those come to half of the file, rows are moved instead.
- Each patch adds some kilobytes to its transaction's write set, and its file's deleted rows twice. After 16 MiB of those on a segment, a statement moves rows instead.
- A mirror that is still being filled must fetch a base before the UPDATE can commit, [unless it is to fetch no old file](room-counts-once-it-is-free.md).
- A patched file goes to the end of its table's list, so small ones may be merged with other neighbours than before.
