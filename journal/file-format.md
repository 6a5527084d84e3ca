# The column file: our own format instead of Parquet

## The problem

The first design said Parquet. But the mean query of the close has 0.86 core-seconds if we are to match DuckDB, and a
segment has 256 MiB for 40 queries, so no decoded data can be cached and no file can be mapped. Every query decodes its
columns afresh from the page cache, through small buffers. One copy of the 100-million-event data set must also fit in 2.5 GB.

## What was built

Blocks of 4,096 rows, each column with its own zone and xxh3 checksum. Integers are bit-packed in frames of 256 over a
base and a common factor, or stored as runs. Text is a code into one dictionary for each file, or else FSST. Everything
else is planes of integers. Any row can be decoded without its neighbours (text: without the other frames).
`crates/columnar/src/lib.rs` has the layout.

[text-storage.md](text-storage.md) has what was added later: Bloom filters, larger dictionaries, two more codecs for text, and decimal floats.

## Against Parquet

Commit `9c26101` has both sides, and `2795b6b` removes Parquet's. At the first:

    cargo run --release -p ledgerline-columnar --example file_format 12500000 [shuffled]

The rows are one segment's share of 100 million events. One core, files in the page cache, the best of 7 runs (of 2 for
writing), on a 32-core machine with a load of about 20. `parquet` 60.3 had row groups of 65,536 rows, pages of 4,096, a
row filter, cached metadata with an offset index, and was handed zones of 4,096 rows for nothing. It computed neither
checksums nor statistics; ours did both. Its text was read flat. Times are in milliseconds.

| | ours | plain | dictionary | dictionary, LZ4 | delta | delta, zstd |
| --- | --- | --- | --- | --- | --- | --- |
| Bytes a row | **11.5** | 65.9 | 28.6 | 18.7 | 24.3 | 12.1 |
| Write, million rows a second | 9.3 | **13.6** | 4.7 | 4.0 | 9.5 | 3.8 |
| All 12 columns | **131** | 361 | 471 | 612 | 299 | 766 |
| Four numbers | **27** | 84 | 91 | 109 | 70 | 230 |
| A number that is mostly NULL | **10** | 23 | 23 | 24 | 24 | 41 |
| Short text | **35** | 121 | 176 | 197 | 66 | 199 |
| A year, a tenth of its rows | **16** | 101 | 102 | 175 | 95 | 224 |
| One row in a thousand | **10** | 37 | 35 | 70 | 25 | 76 |
| Two weeks of one shipper | **0.54** | 1.2 | 1.5 | 2.9 | 1.6 | 5.4 |
| One shipment, all columns | **0.054** | 0.10 | 0.56 | 1.6 | 0.10 | 1.1 |
| Writer's memory, KB | **4,493** | 6,874 | 9,107 | 9,054 | 4,673 | 4,683 |
| Memory for all columns, KB | 514 | 657 | 1,812 | 1,812 | **463** | 464 |
| Memory for the year, KB | **152** | 999 | 1,030 | 1,030 | 913 | 913 |

There a shipment's ten events lie together, which suits our runs. With `shuffled` they do not:

| | ours | plain | dictionary | dictionary, LZ4 | delta | delta, zstd |
| --- | --- | --- | --- | --- | --- | --- |
| Bytes a row | 17.0 | 65.9 | 32.5 | 18.6 | 25.7 | **12.4** |
| All 12 columns | **142** | 375 | 452 | 560 | 335 | 615 |
| Four numbers | **30** | 91 | 78 | 89 | 84 | 105 |
| A year, a tenth of its rows | **20** | 65 | 51 | 58 | 69 | 97 |
| One shipment, all columns | **0.059** | 0.11 | 0.54 | 1.2 | 0.13 | 0.58 |

We kept ours. Every scan is at least 1.8 times as fast as with Parquet's best setting for that scan. The only settings
that could meet the size limit are the two compressed ones, and they take 2.3 to 30 times as long. We give up files that other tools
can read, and on shuffled rows zstd is a quarter smaller.

## In the cluster

At 10 million events, one copy of all tables took about 215 MB when loaded by COPY (17.4 bytes an event, much like
`shuffled`) and 160 MB when generated by SQL. The size at 100 million was not measured here: ten times as much, plus a few bits for
larger ids, would be about 2.3 GB by COPY, which leaves little room.

In a profile of the primaries during the close at that size, this crate, its checksums and the kernel's copying were 10% of
the samples: 4 for unpacking, 2.5 for copying, 0.7 for checksums. During the load by SQL this crate and FSST were 19%.

## Bit-packing: the `fastlanes` crate or 30 lines of AVX2

Measured by a scratch program that was not kept, on 1,024 values in the first-level cache; nanoseconds a value:

| Width | Unpack, ours | Unpack, `fastlanes` 0.7 | Pick one in ten, ours | Pick, `fastlanes` |
| --- | --- | --- | --- | --- |
| 4 | 0.092 | 0.073 | 0.88 | 1.02 |
| 18 | 0.091 | 0.071 | 0.85 | 1.12 |
| 28 | 0.153 | 0.076 | 0.85 | 1.28 |

`fastlanes` unpacks faster, by 0.02 ns out of the 0.55 that a value takes in a whole scan. But it packs only aligned vectors
of exactly 1,024, so tiny files, the values of runs and the last frame of a block would need a second encoding, and a frame
could not be 256 rows. Numbers laid end to end serve all of those.

## Wrong guesses

- Widths of 26 to 32 were first left to scalar code, as rare. They took 0.75 ns a value, and any random 32-bit id has one.
- The writer first widened each integer column three times: for its zone, its encoding and its distinct count. Doing it once,
  and ticking off narrow ranges instead of hashing them, took it from 9.3 to 10.9 million rows a second. FSST is now its largest part.
- Random tests were expected to cover pruning. A planted bug, which pruned `<` on text as if eight bytes were the whole value,
  survived them; it has a test of its own now. Three other planted bugs were caught.

## Reasoned, not measured

- Zones hold 64-bit order keys for every type, so a block's entry is 40 bytes and a file's summary 32 for each column. Text that shares
  its first eight bytes does not prune.
- Floats are packed as their bits, which seldom saves anything. ALP would, for those that are really decimals.
- There are no Bloom filters in files, so a look-up on a column that is in no order reads that whole column (10 ms for 12.5 million rows above).
- Statistics are in each file: HyperLogLog with 4,096 registers over every value, and frequent values from a sample of up to
  4,096 rows. A file of one block stores none and is read instead, which keeps a one-row file under 128 bytes.
