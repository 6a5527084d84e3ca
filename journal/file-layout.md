# The layout of a file on a slow disk

## The problem

With a fifth of `scattered` cached, the close read 40 KB at a time, and ran at a tenth of DuckDB's rate on a disk of 2,000 requests a second. A disk of 500 MB/s and 2,000
requests is full only if a request has 250 KB. Three things made requests short:

1. A row group was 1 MiB over all columns.
2. A look-up read a page of Bloom filters for every 64 blocks, and then 1 block in 30 needlessly. That is 1,200 requests at 100 million events, by arithmetic.
3. The blocks of a range of dates were not neighbours. The workers of an INSERT drift apart: four blocks in a row of `invoice_line` began on days 25, 45, 73 and 94, and the next on day 27.

## What each change gave

`cold.py BINARY scattered 30000000 --alone --ratio 0 --mbps 0` runs each query once on an empty cache. These are the deck's weighted means, of one run each on a shared VM of 32 cores.
All rows but the first have the reading ahead that came at the same time, and differ only by the switches of the load. So the first step is not the layout's alone.

| | MB of data | MB read a query | Requests a query |
| --- | ---: | ---: | ---: |
| Before | 796 | 26.3 | 782 |
| Chunks and packed footers | 780 | 21.4 | 118 |
| Those and [cascades](fewer-bytes.md) | 709 | 18.4 | 109 |
| Those, fingerprints and the order of time, without cascades | 821 | 17.4 | 88 |
| All | 709 | 14.8 | 78 |

## Chunks

| Option | Why not, or why |
| --- | --- |
| Larger row groups | At 200 columns, 32 MiB gives 160 KB a column, and lean columns far less. Not built. |
| Transpose each file through a temporary one | Every load writes half as much again. It remains as the fallback. |
| Reserve a region of the file for each column | Needs sizes in advance, and leaves holes in the last file of each load. Not built. |
| **Hold 32 MiB, and write the column that has most** | Fat columns leave by the megabyte, and lean ones lie whole. Nothing is written twice, and the footer needed no change. |

The ten joins that make `wide` leave the writer little memory, so the fallback shows there. For 1.0 GB of data they spill 1.2 GB themselves. The first form (808511d4) added 0.8 GB to that.
Writing any chunk of 512 KiB before the rest are moved brought it to 0.7. Loads of `scattered` and `kestrel` used no temporary file.

Chunks cannot be longer than a file allows. At 1 KB a row, 48 MiB is 50,000 rows, or 100 KB of a lean column. So a file of wide rows grows to 192 MiB, and compaction merges files of under 32,768 rows
up to 48 MiB, where it left any of 4 MiB alone. Loads already made full files: 30 million events by INSERT gave each segment one of 49 MiB and one of 26.

A footer had 32 bytes for each column of each block. Its fields are now sequences of integers, and it is still one read. A footer for each column would save bytes at 200 columns, but add a request
for each column that must come before that column's blocks. It was not built.

## Fingerprints

A Bloom filter for each block errs for each block, so its errors grow with the table. Sixteen bits a key would still have cost 120 needless blocks at 100 million events. A list of 16-bit fingerprints,
in pages of 4,096, errs in one page of 16, and one page serves a whole file. `track_shipment` went from 6.0 MB in about 320 requests to 1.2 MB in about 70.

It takes 17 bits for each distinct value of a block, where most filters took 8. That made a copy of `shipment_event` 11% larger (19.8 to 21.9 bytes a row). Scans do not read those bytes, but loads write them,
and they enlarge a cache that is given as a share of the data.

## The order of time

Zones pruned badly. A block of events spanned 15 days, so three days read 18. In `wide`, one event in 30 is up to a month late, which widens every block to a month.

- Sorting in the background, as [a declared order](declared-order.md) does, writes every row again, and uncompressed to temporary files too.
- A sort that spills has the same cost during the load.
- **Sorting what fits in 32 MiB, and then the blocks of the file,** writes nothing more. Blocks cost nothing to sort, since they wait in memory anyway and the footer says where each is.

`slow_facilities`, which reads three days, went from 1.8 MB to 0.4. Rows of one day have no order worth keeping, so a trial picks the column by which to sort them. In `scattered` that took
`shipment_id` from 19.4 bits to 11.8, and `event_id` from 23.7 to 16.0. It broke the short runs of `weight_kg`, which went from 16.0 to 18.1.

Sorting by date would ruin a table that is in the order of its key, with runs of ten, as `kestrel` is. So the trial measures the zones and the runs of every column before and after.

Two things went wrong.

- The first trial refused nearly every table. It filled NULLs with their neighbours before it moved the rows, so a sparse column seemed to lose all its runs.
- In `wide`, the window took the memory with which the writer learns its vocabularies, and long texts grew by 11 to 15%. With the writer's needs first, the texts were 2 to 5% smaller than before, but no window was large enough to sort.
  So the first 16 MiB of a window now come before the writer, and the rest after it. The texts are then 11 to 14% larger, but the deck of a million rows reads 45 MB a query, against 61 without the order of time.
  It read 58.5 MB in 1,854 requests before any of this, and now makes 598.

## Older files

A summary says whether its file was written at version 4. Rewriting the others is compaction's last choice, and a segment asks for it only when its last step has taken its time at the scrub's rate.
The segments choose a storage by a hash of its id and the minute, so that one transaction serves them all. If each drew by lot, a table of 3,650 partitions would have one file rewritten at a time in the whole cluster.

## What a COPY stream writes

The coordinator keeps the text of two rounds, so that they can be run again. For 4 million events that was 311 MB, beside 157 MB for both stored copies: three times what a load of files writes.
With zstd at level 1 it is 96 MB, beside 147, or 1.65 times. That cost the coordinator about 1.2 processor seconds, on other threads. A stream of over 300 MB/s is not compressed.
Shorter rounds would let the text die in the page cache, but make smaller files.

## Finer points of writing

- Integers are packed over a base and a common factor, with up to three layers above that. NULL rows take no value. When a dictionary is full, another begins.
- A load sorts its rows, and then a file's blocks, and never uses the disk for that.
  Rows of the same day are sorted by the integer column that saves most bytes.
- Rows that only mostly ascend by a key are sorted if that narrows the blocks' ranges of time a great deal: eight times, for narrow rows.
- That sort and the layers of encodings cost a load a quarter to a half more processor time.
  One worker on each segment takes the rows, and up to three more threads encode and write them.
- With a key index, each value that is looked up reads a block needlessly in about 1 file of 16.
  Files from before cluster version 4 have a Bloom filter for each block, and about 1 block in 30 is read needlessly.
- An older file is read as it is, in short pieces, until a table has nothing else to compact. The default rate rewrites 417 GB in a day.
- In a wide table, an UPDATE of one row in several hundred can be enough for a patch. Sorting a file is wasted if it is patched meanwhile.
- An index's method that PostgreSQL does not have built in shows as `btree`.
