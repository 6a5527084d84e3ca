# The cached close in equal runs, and what a load costs

## The problem

The close on `kestrel` had measured [0.88 of 7e1e6aaf](runs/release-0.3.md), but in runs of 140 s against 21 s. A load took 1.7 times the processor time.
We guessed that the rate decays as the writer's files, the history and the logbook grow. **It does not.**

Release builds in turn, on a quiet VM of 32 threads, with 100 million events, seed 211, draw 9211 and 260 idle sessions. The steps were `closebench.py load` and `run`, with the processes' counters read around them.
Of each run's 11,000 answers, 2,916 were compared with DuckDB's. None differed, and no query failed.

| 110 decks, 110 to 119 s | 7e1e6aaf | Before these changes |
| --- | --- | --- |
| Queries an hour | 357,186; 346,071 | 340,131; 331,798: **0.96** |
| Thousands an hour in the third eleventh, and in the tenth | 348, 370; 354, 352 | 344, 349; 321, 333 |
| Processor seconds | 3,336; 3,451 | 3,462; 3,565 |
| Minor faults, millions | 0.7; 0.7 | 5.3; 4.4 |
| The load's processor seconds | 38; 36 | 68; 69 |

The profiles show no one cause. The allocator, copying, idle processors, purges and the coordinator each add 1% or less.

## The result

The same, with 12 decks (13 s) and every answer checked. None was wrong. bc1185b7 has other work in it too. **Runs of two minutes were not repeated.**

| | 7e1e6aaf | bc1185b7 | Medians |
| --- | --- | --- | ---: |
| Queries an hour | 332,064; 333,934; 336,016 | 333,470; 322,358; 345,910 | 1.00 |
| Load, s | 5.1; 4.7; 4.7 | 5.3; 5.5; 5.2 | 1.13 |
| Its processor seconds | 41; 40; 39 | 60; 60; 58 | **1.5** |
| Without `load_assistants`: s; processor seconds | | 6.2, 5.9; 47, 46 | 1.3; 1.2 |

So the load is only partly mended. Assistants save an eighth of its time, and add 29% to its processor time. On a machine whose processors are all busy anyway, they had added 22% before they were tuned.
They stay on, since a load is waited for. Fingerprints, the sampling of cascades and the order of time are most of the other fifth.

## What each change gained

These are shares of a profile, from builds without LTO on a machine with a load average of 60 to 150, one run each.

| Change | Of | Before | After |
| --- | --- | ---: | ---: |
| An assistant is woken for four blocks, and one task writes them. The worker prefers to prepare blocks. | Switching threads, in a load | 5.4% | 3.4% |
| A sequence is measured, and packed only if no layer wins | Packing, in a load | 5.9% | 2.7% |
| Numbers of 31 bits are divided by a constant in vector registers | Division, in a load | 3.7% | 2.3% |
| A direct index clamps its codes in a pass of their own | Finding keys, in `kestrel` | 2.5% | 2.1% |
| Runs of keys are found by a mask | `Groups::assign`, in `kestrel` | 1.3% | 1.1% |
| Deltas are summed in vector registers | Summing them, in `kestrel` | 0.9% | 0.7% |
| The epoch of an interval without months | `extract`, in `kestrel` | 0.7% | 0.4% |
| A table goes back to coding its keys once its groups have six rows each; uncoded keys are prefetched | `KeyRows::assign` and interning, in `marts` | 8.2% | 4.8% |
| A dictionary of uuids is read as entries of one width | Copying and measuring strings, in `marts` | 4.0% | 1.9% |

One shortage of memory used to leave a table's keys uncoded for good, which showed only beside other queries.
A deck of `marts` went from 145 to 134 processor seconds, with the same answers. The untouched functions say that about half of that is the machine.

Not measured alone: a key's stride had been sought by a gcd for each code, which was about 2% of `receivables_aging` and `unbilled_deliveries`. And two buffers no longer pass the 32 KiB that jemalloc caches.

## What did not help

| Tried | Result |
| --- | --- |
| Copying consecutive positions by whole registers (764ebf38) | It took 1.4% of the close, and saved 0.6%. |
| Folding rows in four interleaved streams; setting aside the strays of a nearly sorted input (764ebf38) | 4.4% became 4.5%, and 2.3% became 2.4%. The events probably have fewer runs than we thought. |
| A purge that spares the longest freed ranges, by holding them meanwhile (946b6559) | A deck of `marts` had 2.2 and 2.3 million faults, against 2.0. |
| jemalloc's `lg_extent_max_active_fit:64` | Eight times the faults. |
| Its `slab_sizes`, with `cache_oblivious:false` | The allocator went from 7.2% to 6.6%. That does not pay for what large slabs could pin. |
| `cache_oblivious:false`; five threads a segment | 304,726 and 299,283 an hour; 303,203 and 314,141. These ran after a restart, and the default did not, so they show only that there is no large gain. |

## Left

- In a loop by itself, a scatter by cursors takes 0.7 to 1.4 ns a value, and one by places worked out beforehand 0.3 to 0.4. Scattering is 3.5% of the close. The places would take four bytes a row.
- A gather takes 0.3 to 0.5 ns there, and about 0.7 in the close. So the kernels are within about twice their floor, and a large gain needs fewer passes.
- The kernel has a fifth of `marts`, and faults and purges 7%. The goal of three times the best peer is as far off as it was, there and on `reconciliation`.
- `slow_shapes.py` at da112d48, once, on the busy machine: over 1.25 times DuckDB's processor time are `text_extreme` (1.7) and its control (2.1), `many_groups` (1.4) and `long_text_order` (1.35). `ordered_text_key` takes 2.3 times its control's.
