# Working on data as it is stored

## The problem

ClickBench's queries cost 102 processor seconds against DuckDB's 60, with 22 of 43 at over twice the best peer. A filter of 30 million narrow values took 54 ms.
Every text was decoded, copied and checked even for its length, and the workers of a segment queued for one paged dictionary.

Figures are the segments' processor time in milliseconds, the best of three to five runs, on 4 segments and 12 cores of a VM (Zen 5) whose other 20 cores were overloaded.
Equal runs differ by 10%. The engine's crates were optimised, but without a release's inlining across crates; the release build was no faster on the star schema.
ClickBench had 5 million made-up rows, and the star schema and TPC-H were at scale 2. DuckDB's time is that of its whole process.

A profile put the work in another order than we had expected:

| Share of ClickBench | Cause |
| ---: | --- |
| 55% | One query's `regexp_replace`: two automata, a pool of their caches, and then the [rules of length](scalar-expressions.md#groups-in-regular-expressions) |
| 8% | zstd, nearly all of it for the pages of dictionaries and not for blocks |
| Under 2% | Unpacking and filtering integers. That is 20% of the star schema, and 12% of TPC-H. |

## The roofline

| Step | Least, for each value | Why |
| --- | --- | --- |
| Bring a block from the page cache, and check it | About 0.2 ns a stored byte | `pread` copies from memory that no cache holds |
| Compare packed values | 0.08 ns | Eight instructions for eight values |
| Look values up in a bitmap | 0.35 ns | Two loads each. Broadcasts and blends took 0.35 to 0.47, the gather instruction 0.40 to 0.55, and a scalar loop 0.37 to 0.46. |
| Search 12-bit tokens | About 0.3 ns a token | Six instructions each, and no store |

So a filter of 6-bit values cannot take under 0.23 ns a row, or 7 ms for 30 million, and a star query that reads 70 MB cannot take under 14 ms, whatever its kernels do.

## The design

**A test goes down to the values** (`encoding/select.rs`). A run is tested once, and the two parts of a split apart. The bits are then dealt out to 64 rows at a time by `pdep`,
with a running parity for runs. A range is translated into each frame's own numbers, and compared in the register that unpacks them. A bitmap serves run-time filters,
long IN lists and the verdicts on a dictionary, and lies in one register if a frame can reach only 256 of its bits. Values, codes and lengths are each a block's first sequence,
so one function tests them all. Deltas and frames of over 32 bits are still decoded.

**Survivors are decoded into their final vector.** A whole frame goes from the register to its place. Scattered rows are picked by one loop over a table of the frames' headers.
The inner sequences of a layer still have vectors of their own.
With AVX-512, all but the sparsest rows are [decoded by their mask](masks-and-wide-registers.md) instead.

**Text is searched in its tokens** (`encoding/search.rs`), by shift-or with one step for a token. Only frames that have the literal are decoded. A paged dictionary is searched page by page
into a bitmap, and is never put together. The same serves an equality or a prefix. **Lengths are read alone**: `<> ''` tests them packed, and a column that the operator above only measures
or counts comes out as that many zero bytes, which all batches share. A new kind of scanned column would have been cleaner, but needs a rewrite in the planner and a new form of plan.

**Large dictionaries get tokens**, from cluster version 6, unless zstd is a third smaller. No new kind of frame was needed, but an earlier build would read the pages without the vocabulary.

**A worker does not wait for a dictionary.** If another is loading the one that it needs, it loads the column's next ones, which the scan needs soon. It waits only if those are taken too.
Sharing the pages of one dictionary between workers was the alternative. It needs a second copy to put them together, or writes to one buffer that overshoot into each other.

**A plain regular expression is a chain** (`functions/chain.rs`), which backtracks within a linear budget and marks its groups as it goes. The file has the argument that its first match is PostgreSQL's.

**A decimal's loops follow its batch.** `cast::narrowed` gives 64-bit units if the values have 18 digits, also for `Numeric`s of one scale. Rounding multiplies by a reciprocal.
The result still has its declared width, so a wide product is written out and read again by the rounding.

**Morsels grow** from 8 blocks to 32 while each cursor has six or more to come. Once a block took a microsecond to filter, a third of a narrow scan went on passing the queue's lock around.
The price is that costly rows which lie together are shared among fewer workers.

**A scan turns a Bloom filter into a bitmap** if it has twice as many rows to test as that costs (`key_filter/table.rs`). Making the builder choose bitmaps more often would have cost
every look-up the zeroing of up to 512 KiB. A Bloom filter also tests a run of equal keys once.

## What each change gained

| Change | Measured on | Without | With | How it was set apart |
| --- | --- | ---: | ---: | --- |
| The chain | ClickBench 28 | 11,642 | 2,577 | Builds. This and the next are the only changes that bear much on it. |
| Its marks not copied, literals compared as words, and no table of a dictionary's results made only to be found too large | The same | 2,577 | 1,778 | Builds |
| Tokens for dictionaries | ClickBench 20, 22, 12, 28 | 180, 279, 188, 1,778 | 78, 82, 144, 1,368 | Old and new files |
| Searching tokens | ClickBench 20 to 23 | 125, 142, 131, 201 | 78, 91, 82, 137 | `compressed_search` |
| Lengths alone | ClickBench 27 | 159 | 82 | `length_only_scan` |
| Tests of stored integers and codes | Star schema | 992 | 951 | `encoded_filter` |
| The same, which here is the bitmap of a Bloom filter | TPC-H 17 | 129 | 103 | The same. The other 21 did not move. |
| The rest of decoding and key filters | Star schema | 1,100 to 1,190 | 992 | Builds, with `encoded_filter` off |
| Loading ahead, with 6 workers a segment | `max(right(track, 6))` of 10 million rows, waited | 225 to 260 | 61 to 70 | Builds, on the same files |
| Narrow decimals | `sum(round(grams * price, 2))`, 6 million rows, declared wide; and tight | 350; 77 | 123; 72 | Builds |
| Narrow means | ClickBench 32 | 749 to 856 | 576 to 633 | Builds |
| Morsels of up to 32 blocks, and no list of rows for a count | A filter of 30 million values of 6 bits, with 6 workers a segment | 45 to 50 | 32 to 38 | Builds. The star schema and TPC-H did not move. |

All together, in three alternating runs. For ClickBench each is a single execution, and the new build read files that it had written. With ties broken, all 43 answers were the old build's.

| | Before | After | DuckDB 2.0.1 | Half of DuckDB's |
| --- | --- | --- | ---: | --- |
| ClickBench | 20,023 to 20,969 | 8,438 to 8,872 | 11,351 | Missed, at 0.76 |
| Star schema | 1,100 to 1,118 | 936 to 990 | 1,586 | Missed, at 0.60 |
| TPC-H | 2,819 to 2,942 | 2,705 to 2,806 | 4,520 | Missed, at 0.61 |
| 30 million narrow values | 47 to 56 | 32 to 38 | | The roofline is 7 |

Seven of ClickBench's queries still take over twice DuckDB's time: two groupings by URL, and five that take under 61 ms.

## What it costs

Loading four long text columns took 9.2 s instead of 8.5, since tokens are slower to write than zstd. The table was 2% smaller. A look-up in such a column builds its vocabulary's table, in about the time that
it used to spend on a page of zstd. A scan may keep one more dictionary for each of its cursors, if there is memory to borrow.

## What failed, and wrong guesses

- **Kernels were expected to halve the star schema.** They went from 20% of its samples to about 14%. A third is the kernel's: copying from the page cache, and waking threads. The rest is flat, with no
  function over 3%: a block of 4,096 rows makes dozens of small allocations on its way. Only larger units of work, or not copying, will move that.
- **So was the narrow filter.** Testing packed values took it only from 54 ms to 46, and is now a tenth of its samples. Its cost had been in handing out the work.
- **`scattered` and `dashboards` did not move**: 5.6 to 6.4 s against 5.9 to 6.2, and 9.7 to 10.7 against 9.7 to 10.0, for two decks at 8 million rows. Zones settle most of their filters.
- **Searching FSST's codes** was built (9d08c1980) and removed. A code stands for two or three bytes, and needs the code before it to tell whether it is escaped. That took 0.5 ns a code in any of four
  arrangements, against 0.3 without escapes, and the query 120 ms against 126. Such frames are now decoded into the first cache and searched there.
- **The check for UTF-8 stays.** It is what keeps a well-checksummed but ill-formed block from being undefined behaviour. Tracking it by token would add an instruction or two to each,
  which is more than the vectorised check costs. Text that is only searched or measured is no longer checked, and a dictionary is no longer copied twice.
- A dictionary that zstd makes a third smaller keeps zstd, and a search of it costs 226 ms against DuckDB's 132.

## What is left

ClickBench's remaining losses are groupings by long text, where a string is scattered, copied, joined and hashed several times between the scan and the group.
`length`, unlike `octet_length`, needs the text unless a file records that a column is ASCII. NOT LIKE and ILIKE do not use the search.
