# Reusing pages: a pool for large blocks, and spare temporary files

## The problem

With 16 clients, the kernel's and the allocator's handling of pages was the largest cost of `marts`, above any operator. These are percent of the segments' samples, by
`perf record --call-graph dwarf`, on 4 segments of 256 MiB with 10 million rows:

| | Page faults | `madvise` | jemalloc | Reading and writing files |
| --- | ---: | ---: | ---: | ---: |
| `marts` | 8.6 | 7.2 | 8.5 | 7.4 |
| `skewed` | 3.4 | 3.6 | 7.6 | 2.5 |
| `scattered` | 0.4 | 0 | 7.8 | 3.6 |

A segment that has lent all of its memory runs at the point where the guard purges. jemalloc can only purge *every* freed page, by one call for each run, and each is then faulted in again.

Spills had the same cost in another place. Writing 100 MB to a new temporary file took 27 ms at best, and 170 to 230 ms four times in five, and closing it 8 more. (This VM probably gives free pages back to its host.)
Writing the same bytes over a file that has them took 8 ms every time. That is the roofline: one copy.

All figures here are from a VM of 32 threads that other work overloaded, with the timed processes on 12 cores of their own. Runs of one build differ by up to a quarter, so shares say more than times.
The build optimises the engine but not the coordinator, and keeps 55 MiB of code resident. A release has more room under its cap, so it may purge less and gain less. It was not measured.

## The pool

Blocks over 14 KiB are cut from one range of addresses, in whole pages (`memory/src/heap/`). A block takes the first run of pages that are still resident, or else the first free run.
A purge takes only what the guard needs, from the far end, and 64 runs in one call. Each worker keeps its last freed blocks, so a batch's columns are written where the last batch's were.

| Option | Outcome |
| --- | --- |
| jemalloc's own purge, in part | It has no control that takes a number of pages. |
| Our pool beneath jemalloc's extent hooks | Not built. Every block would still take jemalloc's path for large ones. |
| `mremap` of resident holes into one run | Not built. Each moved run is a mapping of its own, and a process may have only 65,530. |
| Huge pages | [Gained nothing before](moving-rows.md), and would make purged pages resident. |
| A `Recycled<T>` in each operator, as [first planned](batches-that-refer.md) | Not built. The thread's cache gives every operator the same, and changes none. |
| **The pool** | Below. |

| `marts`, percent of samples | Page faults | `madvise` | Allocator | Together |
| --- | ---: | ---: | ---: | ---: |
| Before | 8.6 | 7.2 | 8.5 | 24.3 |
| The pool | 6.4 | 4.0 | 6.2 | 16.6 |
| With a lazy tree, rounded lengths and purges by one call; and with all of the other changes | 7.8 | 3.2 | 6.8 | 17.8 |

The pool and [the tags](a-row-spills-once.md#smaller-changes) together took a deck of `marts` from 59.9 and 65.8 s to 57.8 and 57.6. The third row's changes answered a profile of `dwell_time`, where the pool's lock and tree took 4.5%.
They took it from 2,881 ms to 2,756, which is within the noise, and `marts` shows no gain from them.

**Wrong guess:** that faults would all but vanish. At the cap only a few megabytes are free, in short runs, so a block of several megabytes still takes cold pages, and as many must be purged.
One segment purged 385 MB in 2.5 s. Only tables that grow by pieces of a fixed size would end that.

## Spare files

A finished temporary file waits for up to 2 s, and the next spill writes over it (`spill/src/spares.rs`). Spares take at most 512 MiB, are closed before the kernel would write them out, and are not kept
on a disk that is busy or has under 8 GiB of room. Each use has its own seed for checksums, so a lost write is still an error, and never an earlier query's rows.

Extents of one shared file could be reused more finely. But writers of one file wait for each other, and a file that lasts is written out every half minute.

On 2 segments with 90 million events of `scattered`, reading and writing files went from 14.0% of a deck to 7.7%. [Dividing buckets](a-row-spills-once.md) came in the same build. With that disabled the deck took 35.7 s, against 42.4 and 47.0 before
the pool and the spares. `dwell_time` alone took 2.8 s against 3.3 to 6.9, since its time used to depend on how dear new pages were just then.

## Next

- A table's states and a join's columns are single blocks. In pieces, they would fit the pool's holes.
- Charging a block to its query takes two atomic operations on lines that all of its workers share: 1.2% of `dwell_time`.
