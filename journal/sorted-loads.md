# Sorting a wide load across its files

## The problem

One day of `wide` cost nearly as much as all 180. Its rows are made in the order of time, but pass through a dozen joins, which spill and so deal them out by hash.
The writer's [window](file-layout.md) of 32 MiB holds about 14,000 such rows, and less while the joins hold the memory. So three days' notes read 195 MB of a table of 810.
The floor is those days' share of their columns, about 8 MB. Sorting costs one more write and read of the rows, which should take about 4 µs for a row of 2.3 KB, beside the writer's 35.

## The options

| Option | Verdict |
| --- | --- |
| A window that follows the cap | Done: it is an eighth of the cap. It does nothing at 256 MiB. |
| Compaction sorts by time afterwards | Not built. It rewrites a row 5.7 times if loads are in no order, and nothing records that a file's order was asked for. |
| The executor's sorter, on the rows as they are | Built first. It **doubled** the processor time of a load of 250,000 rows, from 8.4 s to 17.1, and a million rows took 183 s for 58. |
| **The same, with each row as one string of bytes** | Kept. That load took 9.5 s of processor time with it and 10.8 without, on a busy machine, so the cost is within the noise. |

The first form lost because a merge takes a row or two from each run at a time, and slices every column for that. With a hundred columns and runs, the slicing was most of the work.

## When it sorts

`time_order/overlap.rs` samples a row in each 128 KiB. A *stretch* is 64 samples. The load is sorted once a stretch shares seven days with two earlier ones, unless another column tells it from those.

- Only the middle four fifths of a stretch count, or a few late rows would make a load that is in order look shuffled.
- A night's load of one or two days is left alone, however shuffled. So are rows of under 256 bytes, of which a window holds dozens of blocks. That limit is reasoned, not measured.
- A sort takes at most eight caps of rows, and a sixteenth of the room for temporary files or of `temp_file_limit`. Then it is written out, and the next begins.
- A table with partitions is left alone.

## Measured

A million rows on two segments, each query alone after its files' pages were dropped. One run each, in MB that the processes read from the disk.

| | Before | Sorted | And dictionaries by rows |
| --- | ---: | ---: | ---: |
| `search_recent_notes` | 195 | 8 | 8 |
| `device_errors` | 180 | 52 | 53 |
| `newest_events` | 49 | 10 | 8 |
| `shipper_page` | 68 | 12 | 21 |
| `track_parcel` | 11 | **97** | **40** |
| A deck's mean | 61 | 40 | 34 |

The last two columns are of different loads. A close of 200 queries with the writer gave DuckDB's answers.

**A look-up got worse, which I had not foreseen.** The sorted rows are written after the joins have given their memory back, so the writer makes larger blocks, and paged dictionaries.
That uncovered a fault in read-ahead: a column that one stripe had needed counted as dense, and the next stripe then requested its whole dictionaries, for one row.
A column's history now has its rows for each block.

The 40 MB that were left were put down to larger blocks, which was wrong. At 600,000 rows the same look-up mostly read 9 MB, and now and then 30 to 59.
Neither the learned cost of a request nor eviction explained that. A trace of the stripes did: the load's last, small file had no key index.
The index leaves one block of the first file, which is needed, so every column counted as dense. If that was learned in time, all columns of the next file were requested.
What a narrowed stripe has shown now applies only to other narrowed stripes.

| `track_parcel`, 60 cold runs | Mean, MB | Most |
| --- | ---: | ---: |
| Before | 10.3 | 39 |
| Rows are counted only in blocks whose filters were tried | 12.5 and 15.7 | 59 |
| And density is not carried from a narrowed stripe | 8.4 | 13 |

The first change was a wrong guess at this cause, and the spread is that of a race. It stays for a look-up with rows in over four blocks of a stripe, which still requested whole dictionaries: 52% of a test's file, and now 11%.
