# Keeping a long join's work

## The problem

[Rounds](keeping-finished-work.md) stopped at a join whose build side is partitioned, so a large join that lost a host started over. The aim was that a three-way join of a minute, whose host dies at 80%,
takes at most 1.4 times as long. That may cost a query of over half a minute 15%, and a shorter one nothing.

**It is met if the probe side is much larger than the build sides, and not if the three tables are alike.** A join of three equal tables divides its time so:

| Storing both build sides | Scanning and sending the probe side | The first join, and sending its rows | The second join |
| --- | --- | --- | --- |
| 22% | 6% | about 50% | about 22% |

Reading the build partitions back and indexing them is 18% of the whole. Whatever builds again after a failure has spent over half of the 40% before it repeats any other work.

| Option | Verdict |
| --- | --- |
| Rounds of the driving scan, each of which reads the build partitions again | Built first, in the belief that a round would cost 6%. For equal tables it is 18%. Kept for where three rounds cost under 13%. |
| Keep what a stage sends, on both copies | Built next. It needs no aggregate above it, but keeps only whole stages. |
| Rounds by the first join's partitions | Not built. Only the second join would be read again. By the table, three rounds cost 16%, and give 1.3. A partition would have to mean the same in every attempt. |

## Rounds in parts

A partitioned join works after its scan has stopped, so no clock can end the round. The table is cut into equal parts. The planner's costs and the true build sizes give the first, and the measured time of reloading gives the rest.
A scan does not stop if its pace says that the query will be short.

## Mirrored stages

A redistribution's senders also pack their rows into a temporary file, and send the same bytes to their segment's other copy. Once every segment has done so, a later attempt sends those again.
Each holder keeps a call open to the coordinator, and deletes the file when that call ends. A segment begins only if the query looks like taking half a minute, and gives up if the bytes pass 13% of the plan's cost or the other copy is slow.

Both forecasts are rough, so a query of somewhat under half a minute may pay, and one of somewhat over may go unguarded.

## Measured

    bench/robustness/lost_work.py --only many_probes --rows 120000000 --copy-cores 0.1 --repeats 1 --faults kill --at 0.8 0.55

Four hosts of one segment, with TLS. Each copy had a tenth of a core, so the survivors were not slowed by taking over. The machine's load was 100 to 300, and each figure is one run. A ratio is to the mean of the two runs without a fault.

| Query | Kept by | No fault: off, on | Killed at 55% | At 80% | At 95% |
| --- | --- | --- | --- | --- | --- |
| `many_probes`: 120 million rows, and twice 15 | rounds | 38.8, 42.9 s | 1.31 | **1.31** | |
| `large_builds`: three times 90 million | a stage | 57.9, 78.7 s | 1.62 | **2.02** | 1.44 |
| `join_and_text`: three times 70 million, and then an expression | a stage | 61.4, 63.4 s | | **1.50** | 1.70 |

In `large_builds` the stage ended at 82%, so the first two kills came before it. **Its cost is not shown to be under 15%.** Without quotas, it took 18 to 38% more processor time in five pairs of runs, 21% in the median, and 11% in one pair on loopback.
In a profile, about 12% is packing, copying, encryption and wake-ups, for 4.6 bytes a row. The rest is the join itself running slower, which may be the busy machine's shared caches. `join_and_text` took 10% more.
`COST_PER_BYTE` follows the 12%. At 14 instead of 10, neither query would be copied.

To do better for equal tables, the first join's partitions should be the rounds in which its stage is copied.

## What went wrong

- A copy was let go if an attempt's routes did not all hold it. But the first attempts after a kill still go to the dead process.
- The first forecast counted a scanned row as much as a joined one. By its arithmetic a minute's query was 30 s, on the very edge of being copied.

## How it is checked

`force_checkpoints` forces both, interrupts after each, and changes copies for each attempt. The scripts and the fuzzer run under it. `fail_in_long_join` kills, pauses and cuts off each kind of host under either.
The simulation of attempts covers the rounds, and not the stages.
