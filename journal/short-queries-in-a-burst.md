# Short queries in a burst

## The problem

With 200 clients, a run of 15 s had kept 87% of the rate at 40, and short queries' p95 was 10 to 18 times their time alone. The aims are 90% and 5.

Much of that was the run's length. A client sends its next query at once, and one in ten is heavy. So until about 2,000 queries have been sent, most clients are not yet waiting for a heavy one,
and short and medium queries come faster than the machine can serve them. Over 35 s, the unchanged policy kept 101% of its rate, with a p95 of 7 to 13 times.

## The trials

Commit `f65d768d` has six changes behind switches, and `short_trials.py`, which alternates them each second within one close of 40 clients and leaves out its first twelfth.
All are on 32 quiet AMD EPYC cores, with answers unchecked. Each figure is the p95 of all short queries, in times their time alone, from about 400 of them on `kestrel` and under 100 on `marts_aside`.

| | `kestrel`, 100 million | `marts_aside`, 20 million |
| --- | ---: | ---: |
| The two changes to admission below, which every row has | 3.8 | 5.5 |
| A short query's width ignores much heavier peers | 3.3 | 4.9 |
| That, and a handicap of up to 1 s in the short class | | 4.4 |
| A heavy task gives way after 125 µs, and not 1 ms | 3.3 | |
| Two more threads that take only light tasks | 3.8 | |
| Kernel slices of 0.5 ms for all threads but workers | 3.2 | 4.8 |
| Kernel slices of 6 ms for workers | 3.6 | |

The width and the handicap looked worth keeping, and **that was wrong**. In whole runs, with the changes to admission, they gained nothing, and the rate was lower in three pairs of four.

| Queries an hour; each short query's p95 | No switch | Admission, width and handicap |
| --- | --- | --- |
| `kestrel`, 17 s | 307,215; 3.0 to 5.5 | 285,832; 3.1 to 4.5 |
| The same again | 282,870; 3.4 to 4.5 | 283,400; 3.2 to 4.9 |
| `marts`, 51 s | 41,986; 2.7 to 3.2 | 41,336; 2.7 to 2.9 |
| `marts_aside`, 47 s | 61,162; 3.1, 4.8, 12.5 | 59,457; 3.8, 6.7, 11.9 |

So the scheduler is as it was.

## What was kept

1. A look-up on one segment is never measured, and so could not overflow a full short lane. At the head of the queue it stopped all overflow. It now overflows too, while unmeasured queries hold less than the lane has.
2. A medium query does not start early while a short one of its role waits for memory.

`shipper_fortnight` with 200 clients, in milliseconds. The runs at 30 million were on a machine with a load of 60 to 75.

| | 30 million: median wait for admission | 30 million: p95 | 100 million, quiet: p95 | Its queries an hour |
| --- | --- | --- | ---: | ---: |
| Neither | 271; 250 | 730; 750 | 72 | 311,601 |
| The first | 5; 7 | 650; 500 | 69 | 281,912 |
| Both | 4; 5 | 310; 390 | 54 | 292,976 |

In those three quiet runs the VM waited 8, 23 and 17 processor seconds for its host. With 40 clients, three runs gave 283,000 to 307,000 with neither, and 269,000 to 304,000 with both.
So a cost of a few percent is not excluded, though neither change acts unless a short query waits.

## What is left

`tier_moves`, of 55 ms alone, is too large for the short lane, and by the code shares three early places with medium queries. Its p95 is 12 times in a run of 48 s, and was 7 without the run's start.
More early places for the smallest of those were not tried.
