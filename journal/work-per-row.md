# Less work for each row

## The problem

At `8d412da` the close kept nine tenths of the machine busy, so more queries an hour could only come from cheaper queries. Its profile
was flat: no function had 7%. [The second workload](text-keys.md) spent 760 ns on each row of a grouping by URL. And of 37 other queries
over the same two data sets, written halfway through this work to be what an analyst might send next, four took nine or ten times DuckDB's processor time.

Unless it says otherwise, a figure here is processor time, or a share of it by `perf`, from **one run** of read-only decks with 40 clients, on 32 Intel
threads that other work was overloading. Two runs of one binary differed by up to 15%, so only shares and large differences mean anything,
and the changes were measured in batches and not one by one.

## The result

Processor seconds for a deck, old and new in turn, each on freshly loaded data, with `bench/workloads/closebench.py run --read-only` at draws 751 to 753. The old build is
`8d412da` with a few fixes of wrong answers. The new one is `54e776a`, which has other work in it too.

| Workload | Old | New | Medians |
| --- | --- | --- | --- |
| The close, 100 million rows, five decks | 35.5, 34.4, 34.4 | 31.8, 29.3, 29.6 | 14% less |
| Bazaar, 50 million rows, one deck | 160, 160, 155 | 129, 124, 127 | 21% less |

**Queries an hour were not measured on a quiet machine**, nor were the waits, so [speed.md](speed.md) is not brought up to date by this. Page faults rose, on Bazaar from about 640,000
a deck to 1,560,000; the new build still had the shelves below and a new guard, and which caused that is not known. It was not measured again without the shelves. At another draw, 300 answers of the close and 100 of Bazaar were
checked and right, as were TPC-H and TPC-DS at scale 1.

## What was changed

| Seen | Change | Afterwards |
| --- | --- | --- |
| Gathering a join's columns: 6.1% of the close. Finding rows: 3.7% | Text with few values and integers with a short range are held in a byte or two. A table that is probed often is laid out by key, so a dense key is its own row number. Bounds are checked once for a batch. | 2.4% and 2.1% |
| Jump hash: 1.5% of the close, 1.7% of Bazaar | Ertl's JumpBackHash, whose first step has no branch and no division. It is as even, and moves as few rows when a cluster grows. **Rows are stored on other segments than before.** | under 0.4% |
| Few-valued text was spelled out for every broadcast, bucket and join, and then hashed again | Small dictionaries are recoded onto one `Vocabulary`. Joins and the planner count such text as four bytes. | interning: 1.7% of the close to under 0.5% |
| LZ4 on spills that never left the page cache: 6.7% of Bazaar | The first 512 MiB that a process spills are not compressed. That figure is reasoned; no spill here was read from a real disk. | copying in the kernel rose by about 3% |
| Partial aggregates grew out of the cache to save a quarter of their rows: interning was 14% of Bazaar | The rate of hits tells how many groups there are. A table grows only if they fit and will repeat, and gives up unless it halves its rows (or saves a quarter, if it is small and has no text). | 7.5% |
| A window sorted 16 million wide rows to keep the first of each visit | A `PartitionTopN` keeps each partition's best sort keys in a hash table, and drops rows that are behind them. | the window gets 2.07 million rows, of which 2.05 are wanted |
| `stddev` of floats ran a window first, to find a value to subtract | One pass, with moments that merge | 5,820 ms to 760; DuckDB 635 |
| Percentiles of 2,000 groups were sorted by one worker | Groups are counted for each segment when choosing to select rather than sort. What must be sorted is, a bucket at a time. | 4,470 ms to 1,820; DuckDB 485 |
| Linear probing in a hashed join: 3.3% of Bazaar | Five entries in a cache line, all compared | 2.6% |
| A look-up that decodes one column was costed as decoding all, and so queued with long queries | A scan's other columns cost only where rows pass | not measured |
| A join's text key with few values was compared by its bytes: 1% of the close | A small dictionary is looked up once for each value, and compared by its numbers | not measured |

## Wrong guesses, and what did not help

- **Gathering was taken for cache misses.** Making the columns four times smaller moved it only from 6.1% to 5.3%. It was the loop: with a check of
  bounds for each row it is not unrolled. Alone, on a table of 96 entries, it took 0.83 ns a row, against 0.26 with one check beforehand and 0.19 with
  AVX2's gather, which was not worth its code.
- **jemalloc's options.** A thread cache for blocks up to 256 KiB left the allocator at 9.7% against 10.2%. Letting it split any free extent left page faults at
  252,000 a deck against 258,000. Its older, coarser sizes cut them by a fifth, but waste up to a quarter of a block; not taken.
- **A shelf of freed blocks for each worker** (`0e80ddf`), to spare jemalloc's locked path for large ones. The allocator went from 9.0% of the close to 8.4% and 7.7%, beside
  other changes to it. That is too little for more unsafe code, and it was removed. Its first form corrupted memory at once: it assumed four sizes between each two
  powers of two, and this jemalloc rounds large blocks to pages.
- **Counting coded text as four bytes made `contract_accrual` broadcast 500,000 contracts**, a table of 32 MB on every segment, and its look-ups went from 1.4% of the close to 3.2%. The cost
  of a join had left out the lists that a key with several rows needs. It is now charged.
- **Finding a grouping's misses in a pass without branches** changed nothing that could be seen: 8.3% before, and 9.5% and 8.1% after.
- **A two-digit radix sort** took sorting from 3.8% to 3.1%, which is near the noise.

## Not done

- Files still have no Bloom filters. Look-ups on keys in no order are 30% of Bazaar's queries but 2% of its time.
- Concurrent queries do not share hash tables. After the changes above, building all of the close's tables is about 4% of it.
- Two scalar subqueries over the same rows are still two groupings (`above_average`).
- `mode` sorts every row, and takes eight times DuckDB's time. A `numeric` division for each row took nine times, against DuckDB's floats.
- Grouping by long strings is now mostly copying: into a message, through the kernel, into a bucket, to a file and back.
