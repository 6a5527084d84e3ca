# Text, wide rows and look-ups in the column file

## The problem

The column file was designed for twelve small numbers. An independent review loaded 118 columns of 2.4 KB a row, and found one copy 2.3 times
as large as zstd Parquet, and a repetitive column of over 4,096 values 7 to 15 times. A look-up in a column that is in no order read all of it,
which was 4% of a deck of `scattered`. Reading the writer showed a third fault: a block ended at 512 KiB of text, so a wide table's blocks had
200 rows, its footers were six times as long, and each column rebuilt its FSST compressor for each of them.

Figures are from one VM of 8 cores with 8 segments, mostly single runs. A query's is its processor time as `bench/benchmarks/floor.py --clients 3`
gives it, and sizes are `pg_relation_size` after `closebench.py load`. `wide` had 1 million rows, and `scattered` and `kestrel` 40 million.

## Look-ups: a Bloom filter for each block, stored across blocks

One filter for a file would say only that some block has the value. One for each block, stored with it, would cost a read for each block.
So the filters of 64 blocks are cut into 32 parts, and a page holds the same part of each: one read of 8 KB answers for 262,144 rows, and nothing stays in memory.
A value sets four bits of one word. That passes 3.3% of blocks by chance at 8 bits a value, and the best layout would pass 2.2%, but it is one memory access to build.

| Milliseconds | Before | After |
| --- | --- | --- |
| `scattered`: `track_shipment` | 70, 61, 58 | 9, 8, 8 |
| `wide`: `find_event`, `track_parcel` | 43, 34 | 10, 11 |

Filters are begun for every column that could be a key, and abandoned at the 4th, 8th, 16th... block if zones would do as well or values recur in many blocks.
They take 3.5% of `wide`. They added 19% to `scattered`'s `shipment` and 23% to its `payment`, which are little but random ids, and 14% to `kestrel`'s `shipment`.
The writer cannot know which ids will be looked up, so some of those bytes are wasted. `CREATE INDEX` skips the trial and doubles the bits.

## Long text: a third codec

Each codec on one segment's share of some columns of `wide`, by a scratch program that was not kept, on a loaded machine.
Each cell has the ratio, and the nanoseconds that a byte takes to compress and to decode.

| | FSST | zstd 1, frames of 64 KB | 4,096 tokens |
| --- | --- | --- | --- |
| Prose | 2.05; 5.7; 0.25 | 2.34; 3.9; 0.88 | **2.74**; 6.8; **0.15** |
| JSON | 2.00; 4.9; 0.24 | 2.67; 2.9; 0.88 | **2.85**; 5.6; **0.15** |
| URLs | 3.22; 3.0; 0.15 | **4.04**; 2.8; 0.78 | 3.88; 4.2; **0.11** |
| User agents | 4.31; 1.8; 0.11 | **11.2**; 1.1; 0.48 | 7.73; 1.6; **0.06** |
| Short tags | 2.43; 4.4; 0.20 | **2.78**; 3.8; 0.83 | 2.31; 6.0; 0.17 |

The plan was zstd for everything long. Using it wherever it beat FSST by 15% took `wide`'s text from 806 MB only to 740, because frames small enough
to fetch a row from lose much of its ratio, and it made queries that read that text up to a third slower (`device_errors` 1,050 to 1,337 ms, `newest_events` 6,603 to 8,871).

So long text gets FSST's idea with a larger table, as FSST12 and OnPair do: 4,096 tokens of up to 16 bytes, learned by byte-pair encoding. It is 200 lines of our own. zstd remains for columns that it makes a third smaller than the best of the other two.
Learning takes up to 14 ms for a column of a file, so it waits for the column's second or third block, and small files never pay for it.

A matcher without branches, which looked all 15 prefixes up in one hash table, was tried too and not kept. It took 11 ns a byte against 6.8, and lost 3% of the ratio to collisions.

## Repeated values: paged dictionaries

A dictionary may have 65,535 values and 2 MiB, and lies outside the footer in pages of 32 KB. A few rows read their own pages, and a scan loads it once for all its workers.
Whether to begin one must be decided from a block that may show only 3% of repeats. The birthday problem turns those into a number of distinct values.

That first gave dictionaries to columns whose repeats were only among neighbouring rows, and to those with as many values as the file has rows. They saved nothing, and
fetching one row in 150 had to load them all: `claims_export` went from 391 to 655 ms. Later blocks are now judged by their hits on older entries, and an entry must expect two uses.

## Wide rows and floats

A block's text may now take 32 KB for each column of the table, up to 3 MiB, and the scan cuts such a block into batches. The writer borrows that memory, and
goes back to the old sizes if it is refused. Queries on a few narrow columns of `wide` took half the time (`daily_service` 12 to 6 ms, `cold_chain` 25 to 14).
Floats that are decimals are stored as whole numbers, which took `wide`'s from 122 MB to 56.

## The result

| `wide`'s `parcel_event`, MB | Before | After | zstd Parquet, a file for each segment | zstd Parquet, one file |
| --- | --- | --- | --- | --- |
| Text | about 910 | 650 | 540 | 449 |
| All, with 29 of Bloom filters | 1,106 | 818 | 710 | 598 |

Text is 1.20 times Parquet of the same rows, and **1.45 times one Parquet file, which misses the target of 1.3**. A parcel's six events share their long strings and lie together
in one file, but are spread over the segments here. The text before was not measured by itself, and is the total less the other columns.

Under 40 clients, with every answer checked and `first_and_last_words` left out, since it failed for memory on every build:

| `wide`, queries an hour | Old forms | New forms | Largest peak, MB |
| --- | --- | --- | --- |
| Before carried columns were fetched last, without three more heavy queries | 81,600; 82,500 | 89,500; 82,000 | 125; 151 |
| The same, with them | 20,300 | 17,400 | 200; 204 |
| With carried columns fetched last, and the old forms by their switches | 102,700; 111,400; 117,000 | 126,500; 115,900; 123,700 | 115; 140 |

## What it costs, and what was not done

- Loading `wide` by COPY takes the same processor time as before (53 s and 53 in one pair of runs, 62 and 64 in another), not less, and a segment's peak rose from 53 MB to 64.
  Much of that time is outside the writer, in parsing and in waking threads.
- Loading `scattered` takes 7% more (26.7 s to 28.5). It was 25% more until the dictionary's cache misses were made to overlap. The Bloom filters, which we suspected, were 1%.
- Decoding every column of every row is slower: `newest_events` went from 4,216 to 5,306 ms. Several vocabularies of 68 KB probably do not stay in the cache together.
- Fetching a few whole rows reads larger blocks: once it fetched only its last rows, `newest_events` took 26 ms against 16, and `claims_export` 94 against 72.
- zstd's decoder was first made anew for each block. That was as dear as using it, apparently for asking the processor about its features, which a virtual machine traps.
- Nothing was tested on compressed text or packed integers without decoding them, [until later](working-on-stored-data.md), when large dictionaries also got tokens. In a deck of `scattered`, reading and checksums were 4% of the samples and unpacking 4 to 6%, and nothing here changed that.

## Later: repeats within a block, and footers

Of the 197 MB by which the text exceeds one Parquet file, 134 are in four columns that a parcel's six events share, such as `goods_description` (107 MB against 20).
Those events lie on different segments, so even storing each value once for each segment would save only 26% of those columns, and leave 1.34 times Parquet.

We tried storing a long string once for each block (f3599390). Only about one value in eight recurs there. The table went from 820 MB to 803, and a scan of three
such columns from 227 to 291 ms, because the strings were copied once more. It was removed in the next commit. **The target of 1.3 is still missed, at 1.43** (649 MB against 453).

The cache of footers was too small by arithmetic: a file of `wide` has a footer of some hundreds of kilobytes, so 16 MiB held those of a few gigabytes.
It now keeps only the columns that scans have asked for, at about a kilobyte each. A miss still reads and decodes the whole footer, since it has one checksum.
A test checks that the reads are gone, but the time saved on a large table was not measured.
