# Decoding by masks, and with AVX-512

## The problem

The processor time of a deck had to halve, and most of it was thought to be decoding, copying and moving values. So eight workloads were profiled as whole decks, with 40 clients and reuse off.

All figures are the primaries' processor time, on 2 hosts of 2 segments of 256 MiB and 12 cores of a VM (Zen 5, 3.1 GHz) whose other 20 cores were overloaded.
The largest tables had 4 to 8 million rows, and `wide` 400,000. Equal runs differ by up to 14%, so single changes are judged by shares of `perf` samples, with one profile each.
The engine's crates were optimised, but without a release's inlining across crates. A release of the old code was 0 to 14% quicker, and had the same profile.

| Percent of a deck, in a release of the old code | Mean | Largest |
| --- | ---: | --- |
| All that scans do, their filters' expressions included | 28 | |
| Of that: `pread`, checksums, and asking what is cached | 5 | `wide` 14 |
| Unpacking integers | 3.1 | `dashboards` 8.2 |
| Runs, splits and deltas | 1.6 | `scattered` 2.9 |
| FSST; tokens | 1.6; 1.7 | `marts` 6.3; `wide` 9.3 |
| Hashing text for run-time filters, and Bloom filters | 1.1 | `reconciliation` 4.9 |
| Outside scans: narrowing, scattering and widening | 6 | |
| Sockets and their threads, in the kernel | 6 | `bazaar` 9 |
| The allocator, in scans and outside | 5.6 | |
| Page faults and purges | 2.6 | `marts` 7 |

**So scans that cost nothing would not halve a deck.** No function has over 3.1% of the mean.

## The roofline

| Step | Least | Why |
| --- | --- | --- |
| Bring a block from the page cache | 0.1 ns a byte | One core's copy from memory. The star schema's reads take about 0.15, with their calls. |
| Unpack 16 values | 6 instructions, against 14 with AVX2 | A load, two permutations, a double shift, a mask and a store |
| Keep the wanted ones among them | 4 more, however many are wanted | Finding one value by its position takes about 12. |
| Decode 64 codes of FSST | About 35 instructions for symbols of two bytes, and 120 for eight | A code takes about six by itself, and each escape is a wrong guess. |
| Look a value up in a large bitmap | 0.42 ns, measured | A scalar loop took 0.43, and AVX-512's gather instruction 0.77. |

## The design

**A selection is always a mask** (`scan/selection.rs`, `encoding/subset.rs`). It used to become a list of positions as soon as a column was decoded for it, and each later filter's bits were then
gathered by that list. Now bits are taken out by `pext` and put back by `pdep`, 64 rows at a time. A list is made only if a decoder asks for one, and then once for all the columns.

**All but the sparsest selections are decoded by their masks** (`encoding/avx512.rs`). One loop packs the wanted lanes of a register together, whether that register was unpacked, or dealt out from runs or a split.
That holds down to one row in 24, or one in 12 for values of eight bytes, by a count of instructions and not by trial. Below that, rows are found by their positions as before.

**Layers work on low halves.** If a block's zone spans under 2^32, its `bigint`s or decimals are decoded as 32 bits, which wrap around, and widened last. That holds with AVX2 too.

**FSST is decoded from planes of bytes** (`encoding/symbol_planes.rs`), with no branch for an escape. **A bitmap of up to 8,192 bits is searched in registers**, where it was 256.
**Keys are hashed eight at a time**, by xxh3 and for Bloom filters, with the same results as before. No stored or sent form changed.

**The instructions are chosen at run time** (`model/src/simd.rs`), since the program must still run with AVX2 alone. A second build for AVX-512 was the alternative. It would reach every loop, but doubles
the builds and the packages, and the loops that are only recompiled here gained nothing. The switch is `LEDGERLINE_AVX512=off` and not a rule, because whether it fires depends on the machine.
Unit tests run each kernel both ways.

## What each change gained

Percent of a deck's samples.

| Change | Mean before | After | Where it matters most |
| --- | ---: | ---: | --- |
| Unpacking, with masks in place of `positions_of`, `look_up` and `take_bits` | 3.8 | 1.4 | `dashboards`, 9.1 to 2.7 |
| Runs, splits and deltas | 1.6 | 1.0 | `scattered`, 2.9 to 1.5 |
| The last widening, which those two now leave | 0 | 0.3 at most | |
| FSST | 1.6 | 0.6 | `marts`, 6.3 to 1.1 |
| Bloom filters | 0.5 | 0.2 | `reconciliation`, 2.3 to 0.9 |
| xxh3, for eight strings whose lengths are in one range | 1.3 | 1.1 | `marts`, 3.4 to 1.9. `reconciliation` did not gain, since its keys differ in length. |
| The same for any mix of lengths from 4 to 64 bytes | | | `reconciliation`, about 4 to 2.6. `marts`, 2.6 in this profile. |

All that scans do went from 28% to 24%. Processor seconds a deck, in three alternating runs, each on a cluster that had just started:

| Workload | Old | New, without the last row above | Ratio of medians | New, with it, later |
| --- | --- | --- | ---: | --- |
| `dashboards` | 3.50; 3.74; 4.00 | 3.20; 3.23; 3.36 | 0.86 | 3.55; 3.47 |
| `scattered` | 2.20; 2.53; 2.37 | 2.28; 2.23; 2.09 | 0.94 | 2.18; 2.32 |
| `marts` | 18.8; 19.1; 19.6 | 17.8; 17.8; 16.2 | 0.93 | 17.5; 16.4 |
| `skewed` | 6.92; 6.93; 7.34 | 6.67; 6.78; 6.90 | 0.98 | 6.87; 6.76 |
| `reconciliation` | 6.62; 7.14; 6.57 | 6.43; 6.71; 6.64 | 1.00 | 7.10; 6.25 |
| `bazaar` | 5.85; 5.81; 5.67 | 5.66; 5.71; 5.48 | 0.97 | 5.89; 5.69 |
| `thaler` | 4.25; 4.40; 4.49 | 4.24; 4.07; 3.99 | 0.93 | 4.73; 4.15 |
| `wide` | 3.89; 3.94; 3.92 | 3.94; 4.05; 3.73 | 1.01 | 4.31; 4.07 |
| Star schema at scale 2, each query alone | 0.98; 0.97; 0.98 | 0.95; 0.96; 0.96 | 0.98 | 1.12 |
| ClickBench, 3 million rows, each alone | 5.50; 5.51; 5.22 | 5.57; 5.17; 5.24 | 0.95 | 5.36 |

**The eight decks take 0.95 of their time, by the geometric mean. The aim was 0.5.** Only `dashboards` and `marts` gained by more than their runs differ.
The middle column's build also had the first two removed trials below. The machine was busier for the last column: an old run between its two was up to 16% slower than the old medians.
With AVX-512 off, one run of each deck took 0.96 to 1.06 of the old medians, so a processor without it gains nothing that shows.

## What failed, and wrong guesses

- **Recompiling the loops that narrow, widen and route rows for AVX-512** left them at 2.1% of a deck. They seem to wait for memory. They keep the helper, since it is no longer than the loops were.
- **The first kernels for splits were hardly quicker than AVX2's.** The compiler had `vpexpandd` read memory, and bounds checks made 35 instructions of each step. With the load kept apart and the checks made once, they went from 0.65% to 0.35%.
- **Finding each row's place once for all columns** (bd7596f25) took scattering from 3.4% to 3.0%, for four more bytes a row, and was removed. By itself a value took 0.3 to 0.6 ns instead of 0.7 to 1.2.
  [An earlier trial](a-row-spills-once.md) had found the same: finding the places costs what it saves.
- **Reallocating small blocks by allocating and copying** (5f5239b0d), to spare jemalloc's slow `rallocx`, left the allocator's share no lower, and was removed.
- **Collecting jemalloc's thread caches every 8 MiB** took it from 3.1% to 2.7% on three workloads. That is not worth fuller caches under the cap.
- **Loads were suspected of waiting for earlier stores' addresses**, as they do where the processor may not speculate. Moving loads ahead of stores changed a grouping's loop by under a sixth, and did not help the decoding of tokens.
- **Decoding four tokens into one register** and squeezing it took 1.37 ns a token, against 1.08. Their table of 64 KiB is larger than the first cache.
- **`MADV_POPULATE_WRITE`** for cold pages took 1.35 µs a page, against 1.9 by faults. It was not built: a table that doubles leaves about a quarter of its pages untouched.
- **Huge pages** made random reads of 8 to 128 MiB 14 to 20% quicker in a loop by itself, and first touches three to four times as slow on this VM.

## What is left

- **A sparse scan reads and checks a whole block for a few rows.** Reading is a quarter of the star schema: the copy 14%, checksums 3.5%, `cachestat` and the lock around it 4.6%, and finding the descriptor 1.7%.
  The copy is near its roofline, so it takes fewer bytes: a checksum for each frame, or a smaller block.
- The star schema spends another 3.5% asking key indexes for run-time filters' keys.
- A text key is hashed for a run-time filter, for its motion and for its table. An md5 is stored as FSST, spelled out, packed for a motion and spelled out again.
- Survivors of a selective filter still become an array for each block and column, and are then joined. That is about 5% of the star schema, and under 1% of a deck.
