# Reading less

## The problem

With a fifth of `scattered` cached, at 100 million events, a query of the close read 60 MB from the disk, and 84 beside the writer. Forty clients read as much
for each query as six. Twice DuckDB's rate allows about 21 MB.

## The roofline

`bench/benchmarks/roofline.py` runs each query of two decks alone on an empty cache, and notes the pages that it touched. It then gives the cache the pages that
most passes need, and lets a pass serve so many consecutive queries. These are of the files of 3bb8a0d7, without spill, the writer or the cache's warming.

| MB; requests a query | No cache | A fifth cached | A tenth |
| --- | --- | --- | --- |
| Each alone | 82; 757 | 34; 466 | 54; 682 |
| 10 in a pass | 58; 476 | 28; 368 | 41; 453 |
| 40 in a pass | 34; 221 | 20; 220 | 27; 222 |
| 100 in a pass | 19; 87 | 13; 73 | 16; 80 |

| Query | Its large columns | MB alone | MB for each query of the deck |
| --- | --- | ---: | ---: |
| `history_by_industry` | events: shipper, weight, date | 504 | 20.2 |
| `dozen_joins` | 60 days of eight columns of events, and all shipments | 223 | 13.4 |
| `unbilled_deliveries` | a year of events: shipment, shipper, weight, type; all invoice lines' shipments | 491 | 9.8 |
| `dwell_time` | 180 days of events: both ids, time, facility. It also spills 253 MB. | 291 | 5.8 |
| `contract_accrual` | a year of events: shipper, weight, type | 288 | 5.8 |
| `on_time_by_route`, `receivables_aging` | all shipments; most invoice lines and payments | 80; 241 | 9.6 |
| Three other long ones and one medium | | | 7.2 |
| Five short ones | | 10 to 27 | 10.5 |

So the choice of what is cached is worth more than sharing is: the kernel's gets 60, and the best gets 34. Requests were mostly Bloom filters' pages, which no sharing helps.

## What stays cached

A pool inside the process is too small to matter, so the policy steers the kernel's cache: it counts reads as TinyLFU does, and evicts what is cold behind the scan.
The hard part is the size of the cache, which nothing tells a process that shares it with seven others and with spill files.

| Tried | What happened |
| --- | --- |
| After a loss, the budget is what is still held, and it regrows by doubling (625e722a) | A ratchet. Each spill lowered it, and a segment ended with 2 of its 70 MB. In a model of the cache, a repeated scan found nothing: each overshoot evicted just what was needed next. |
| A limit on what enters between reviews, and a budget that decays by 0.5% at each loss (eea636c1) | 47 MB a query against 58. It still sank, from 52 MB to 34. |
| A fixed budget of 60 MB | 50, on a faster disk. Knowing the size is not enough. |
| Reading a stripe again when it enters, so that the kernel moves it to its active list | 47 to 43. Kept. |
| The budget is the most that was held in 128 reviews | Steady at 54 to 56 MB. Kept. |
| Trusting the note that a stripe was kept | With a sample of the stripes, only the sampled ones were found lost. The model's scan of five times a 10 GB cache then had no hits. Asking the kernel before each request gives 18% of the possible 20%. Kept. |
| Managing reads down to 4 KB, not 32; protecting 30% of the budget for followers, not 12% | 37.8 and 39.7 against 39.9, which is within the noise. |

## Sharing

A scan joins another by jumping, as in PostgreSQL, but may do so up to seven times, and so can rejoin. Nobody waits: the one in front is held back by the disk.
A scan in rounds reports its unread stretches, so it can jump too, and go on from there on the other copy.

We had guessed that more queries at once would share more. They spill more instead, and each one's reads ahead take cache. Two decks, 400 MB/s, no writer:

| Long queries at a time, apart from each class's place | Companions | Other | MB read a query | MB written |
| --- | --- | --- | ---: | ---: |
| 12 | yes | a fixed budget | 56.7 | 14.0 |
| 6 | yes | the same | 50.0 | 12.3 |
| 6 | no | the same | 53.4 | 8.8 |
| 3 | yes | the same | 43.8 | 7.9 |
| 1 | no | | 49.0 | 5.3 |
| 1 | yes | | 38.0 | 4.0 |
| 1 | yes | no jumps | 40.0 | 5.5 |

Three places, with a limit on those that want much memory, read 39.9 and wrote 3.3 over three decks. That was kept, since it leaves more room for queries that the disk does not bind.
Companions that share 30% were worse than those that share half: 42.0 against 37.5. Jumps alone gain little here, where companions start together anyway.

Reads were at first kept on the primaries while the cache was short, so a slow host was not relieved. That rule has gone, [at no cost that could be seen](long-queries-from-disk.md#from-disk) on an even cluster.

## A narrow range

The writer's `shipment_id BETWEEN x AND x + 19` read the whole column, four times a transaction. A range of up to 64 integers is now a look-up. With Bloom filters, 20 values
still pass about half of the blocks, so it pays only with a [key index](../docs/storage.md#look-ups-and-indexes).

## Measured

All are single runs on a 32-core VM whose load average was over 100, so bytes mean more than rates. Answers were not checked.

```sh
PGOPTIONS='-c ledgerline.disabled_rules=shared_scans' bench/benchmarks/cold.py BINARY scattered 100000000 --ratio 5 --mbps 400 --decks 3 --read-only
```

With long chunks and reading ahead, but before cascaded integers and the key index:

| Rules | MB read a query | KB a request | Queries an hour |
| --- | ---: | ---: | ---: |
| Neither | 63.4 | 62 | 21,535 |
| `scan_eviction` | 59.0 | 131 | 24,242 |
| Both | 45.2 | 119 | 26,150 |

Each needs the other. With admission as it is kept, turning `scan_eviction` off took 39.9 MB to 58.2. The 45.2 is of a build in which companions could spill more, which was then undone.

With those two as well, both rules, 40 clients and the writer. DuckDB's best on these disks was 12,417 and 37,988 an hour, on another day, so twice its rate is not reached.

| Disk | Queries an hour | MB read a query | KB a request | Short p95, s | Writer's p95, s |
| --- | ---: | ---: | ---: | ---: | ---: |
| 150 MB/s, 3 decks | 19,111 | 28.1 | 126 | 1.4 | 19 |
| 500 MB/s and 2,000 IOPS, 5 decks | 33,659 | 29.2 | 133 | 0.8 | 4 |
| 150 MB/s, 2 decks, with neither rule | 13,522 | 40.2 | 175 | 1.1 | 19 |

## What is left

- A segment holds about 50 MB of its 70. Reads ahead, spill files and the pages that are left to the kernel take the rest.
- Scans by key ranges, fetches and dictionaries are not counted or evicted.
- Admission knows only a query's largest scan, and judges overlap by one date or time.
- The writer's statements can wait for seconds in the long lane.
- It has not been measured on `wide`, at 400 million events, with a tenth cached, or with everything cached.
