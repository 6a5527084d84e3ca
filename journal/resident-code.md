# Less of the program is resident

## The problem

The whole close of three workloads was profiled across all processes, with 40 clients, the writer and reuse off. Each had 6 million rows, on 2 hosts of 2 segments of 256 MiB.
Times are from 12 cores of a VM (Xeon, 2.3 GHz, Linux 7.3) whose other 20 were overloaded. One build's runs differ by up to a sixth.

| Percent of samples | `marts` | `reconciliation` |
| --- | ---: | ---: |
| Workers; sockets' threads; sessions, with planning | 89; 5.1; 4.5 | 87; 7.7; 3.8 |
| The kernel | **28** | 16 |
| Of that: the two functions that prepare new pages | **10.5** | about 1 |
| The largest function of ours | 4.1, the interner | 3.3, a join's look-up |

Two decks of `marts` took 1.6 million page faults, although [the pool](reusing-pages.md) is there to prevent them. Uprobes on one segment's pool showed why.
At the median purge it had 114 MiB in use and 6 free, in runs too short for the blocks of 128 KiB and more that took nine in ten of the cold pages.

The segment should not have been at its limit. **The broker sets aside 38 MiB for code and stacks, but the program's own pages had come to 53 MiB**, and stacks and metadata are counted as 10 more.
The program has 113 MB of code. With each page that is run, the kernel maps 64 KiB around it, or here the whole of a large folio. A process that had only just started had 35 MiB.

## The options

That segment's calls of the pool were replayed in a model with a fixed limit. It took 234,000 cold pages where the segment had taken 296,000, and 30,000 of them only fill the heap.

| In the model | Thousands of cold pages |
| --- | ---: |
| As it is: the first warm run that fits, or else the first free one | 234 |
| Purging the shortest runs first | 236 |
| Large blocks from the far end | 264 |
| The shortest warm run that fits | 209 |
| Failing a warm run, the free one that has the most warm pages | 207 |
| Both of those, and purging the shortest first | 176 |
| **10 MiB more room; 20 more** | **79; 47** |

We had guessed at fragmentation, but no placement is worth as much as a little room. Room could come from three places.

| Option | Outcome |
| --- | --- |
| Let freed pages stay in the first quarter of the guard's margin | Not built. It is 13 MiB, and comes out of the slack beneath the cap. |
| Give the program's pages back at every purge | [Tried before](back-pressure.md). They return at once, behind the guard's back. |
| **Divide the program into short mappings** | The kernel maps no neighbours beyond the end of a mapping. It joins mappings that are alike, so every second one is marked `MADV_DONTDUMP`. |

| Mappings of | Resident MiB: a primary | A mirror | The leader |
| --- | ---: | ---: | ---: |
| The whole program | 53 | 35 | 89 |
| 64 KiB | 41 | 24 | 78 |
| **32 KiB** | **35** | **18** | **69** |
| 16 KiB | 29 | 14 | 58 |

A process that has divided the program gives its pages back. It then has less than it will come to have, so the guard counts at least 28 MiB.

## The gain

These are all of one build, 29178125b, with a preloaded library that divides the program in the same way. They are processor seconds of all processes, in alternating runs, each on a cluster that had just started.

| | Whole | 32 KiB | 16 KiB |
| --- | --- | --- | --- |
| `marts`, two decks | 74.7; 71.4; 66.7 | 67.5; 58.5; 59.1 | |
| The same, five minutes later | 73.9; 71.5; 70.9 | 60.9; 60.8; 62.4 | 66.4; 66.3; 66.3 |
| Its thousands of page faults | 1,394; 1,135; 1,260 | 597; 531; 574 | 334; 310; 336 |
| Its seconds from first query to last | 7.8; 7.3; 7.1 | 6.1; 5.8; 6.1 | 6.5; 6.6; 6.6 |
| `reconciliation`, three decks | 36.2; 36.2; 36.2 | 33.9; 35.2; 36.1 | 36.2; 35.9; 34.4 |
| `skewed`, three decks | 29.0; 27.8; 28.3 | 30.0; 25.7; 28.6 | 28.9; 28.8; 26.6 |

**`marts` takes 0.85 of its processor time.** The other two seldom reach the limit at this size, and gain nothing that shows.
Mappings of 16 KiB had fewer faults but took more time outside the kernel, for a reason that was not found. They would also be 9,000 a process instead of 4,500.

A segment with a cap of gigabytes will gain little, and so will a kernel whose page cache has no large folios, where the whole program should start nearer the row for 64 KiB. Neither was measured.

A later release build, which divides itself and has other changes too, kept 32 MiB resident in a primary. One deck of each workload gave DuckDB's answers on it.

## One unit of code for each crate

[An earlier trial](scaling-further.md) gained 10 to 15% from fat LTO with one unit. Two cheaper forms were timed here, with thin LTO and mappings of 32 KiB. The machine had become noisier: the usual build's `marts` took from 55 to 76 s.
A ratio is of one run to the usual build's in the same round. Each cell has the geometric mean, and the range.

| One unit for | Code, MB | Resident, MiB | Rounds | `marts` | `reconciliation` | `skewed` |
| --- | ---: | ---: | ---: | --- | --- | --- |
| No crate | 113 | 35 | | 1 | 1 | 1 |
| Ten crates of the engine (085f37048) | 107 | 28 | 5 | 0.99 (0.93 to 1.11) | 1.00 (0.96 to 1.06) | 0.98 (0.93 to 1.02) |
| Every crate | 87 | 28 | 8 | 0.99 (0.86 to 1.12) | 0.95 (0.76 to 1.15) | 0.94 (0.79 to 1.06) |

The first gains nothing that shows, and was removed. The second may gain 4%, but that is not sure, and its build ends with a long stretch on one thread. Beside other builds it took 51 minutes, and 61 of processor time.
So the profile is unchanged. Fat LTO, profile-guided optimisation, huge pages and jemalloc's options were not tried again.

## When to divide

At first every process divided the program as it started, as in db486d6c7. That costs only 20 ms each, but six tests then failed in one run, and each had segments that took seconds to start.
The first was taken for a starved machine. Five more in one minute were not: 24 clusters that started at once took 7.8 to 9.5 s, against 0.4 to 1.0 before, in two alternating rounds.
The likely cause is that the kernel keeps all the mappings of a file, in every process, under one lock.

Now a process divides it when it first reaches the guard's limit, which mirrors and idle segments never do.

## What is left

- In a second trace, with the short mappings, the best placement above would spare a third of the cold pages that remain, and 10 MiB more room two thirds. All of them are now a few percent of `marts`.
- Apart from the allocator, at 5.7% of the three workloads, no item has over 5%. `memmove` has 4.3, a third of it in joining runs of rows. Writing and reading sockets have 3.2 and 2.5, hashing strings 3.5, and reading files 2.9.
- Alone, 8 of the 42 queries took more processor time than DuckDB, and none twice as much. The worst were `double_billing` and `median_latency`, at 1.7 times.
- `contra_accounts` broadcasts 1.5 million probe rows to four segments. With `broadcast_join` disabled it took 633 ms instead of 848. The costs were not changed for one query at one width.
