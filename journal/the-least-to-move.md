# The least to move, and how to move it

## The problem

With 20 billion events on 48 hosts of 4 segments, [a deck sent 210 GB and the load took 998 s](where-the-time-goes.md). The threads for sockets and the tunnels took 21% of the cores in the close,
and 29% was idle. In the load of `invoice_line` they took more than the workers did: about 350 µs for each message of 4 KB.

Only [the last figures](#at-full-size) are from that size. The others are from `bench/benchmarks/motions.py`, on one machine: 12 hosts of 4 segments in network namespaces, with TLS and 60 million events.
The build was the tests', with the engine's crates optimised. The runs had 12 cores to themselves, while the other 20 were overloaded, and equal runs differ by a tenth.
A *quarter buffer* is `motion_buffer_bytes` of 512 KiB, which gives 12 hosts the messages of 48.

## What the close moves

These are computed from the plans and the generator. Bytes are those that cross between hosts, with each column cut to the bit. "Least" is the best plan that I found, and no proven bound.
The large run then showed that `revenue_rollup`, `dozen_joins` and `customer_reach` also redistributed their facts by shipper, which this table leaves out.

| Query (times in a deck, seconds alone) | Before | GB | Least | GB | Mechanism |
| --- | --- | ---: | --- | ---: | --- |
| `dozen_joins` (6, 7) | 581 million events and 200 million consignees | 8.5 | 70 million keys out, 3 bits back for each | 0.4 | Look-up join |
| `contract_accrual` (2, 15) | 1.96 billion events, of which 30% should stay; 80 million contracts | 10 | 2.4 million contracts to each host | 0.9 | Named keys |
| `rebate_threshold` (2, 33) | 2.48 billion lines, 743 million of them by the square grid; packed shippers | 28 | Each line once | 21 | One crossing |
| `customer_reach` (4) | 249 million shipments, twice | 3 to 5 | 237 million pairs of tier and consignee | 1.0 | One motion for a grouping |
| `unbilled_deliveries` (2) | 1.03 billion ids | 5 | The same, as gaps of 17 bits | 2.2 | Deltas on the wire |
| `receivables_aging` (2, 21) | 1.19 billion payments; packed shippers | 8.6 | The payments | 7.1 | None |
| `revenue_rollup` (6) | 20 million packed shippers to each host | 0.9 | 611,000 of them | 0.07 | Named keys |
| `history_by_industry` (4) | The same | 0.8 | The same | 0.07 | Named keys |
| `top_shipper_trend` (4) | 150 to 210 million partial groups | 1.3 | 101 million | 0.6 | Grouping by host; not worth it |
| `on_time_by_route` (6), `dwell_time` (2, 16) | Lanes, and final groups | 0 | | 0 | None |
| **A deck**, over all four modes | | **163** | | **71** | |

- **The link is not the limit**. 163 GB in 331 s is 10 MB/s a host. Four fifths of the least belongs to
  `rebate_threshold` and `receivables_aging`, so better plans alone will not triple the close.
- **The facts name only 611,186 of the 20 million shippers**, because the generator cubes a draw of a million values. The gain of named keys rests on that.
  With smooth ids a host would name 7.7 million, and a segment 2.6 million. Decide by the keys that are counted, and test both kinds.
- **Grouping `contract_accrual` by shipper and day hardly helps**. There are 219 million such groups, but a segment sees 28,000 pick-ups a day, mostly of different
  shippers. The partial groups are 1.24 billion, against 1.37 billion rows outside the hot key.

## Moving it

### The roofline

A message cost about 300 µs on those VMs whatever its size, and a byte perhaps 8 ns, so they cost alike at 40 KB. A message that exceeded its allowance took three frames.
So the aim was one frame for each message, of 40 KB or more, that crosses once.

| At 192 segments | A query, before | A load, before | Both, now |
| --- | --- | --- | --- |
| Crossings of a row | 0.98; 1.67 if its motion was `Explicit` | 1.67 | 0.98 |
| The buffer that is sure, and the most | 0.5 MiB; 4 | 256 rows for each stop | 3 MiB; 8. A load's holds 1/32 to 1/128 of its rows. |
| A message | 11 to 87 KB | 4 KB | 35 to 100 KB |
| Sent without asking | 32 KiB | 32 KiB | 11 KiB until the receiver reads, then 85, and up to 170 more if lent |

A motion goes by host if its rows or its bytes are many. Up to four such *bulk* motions of a plan are admitted with 14 MiB each instead of 6, since a borrowed buffer is refused just when a join has filled the query's share.
A plan that would be refused with those runs without them. At first it did not, and a query with a few large joins failed on segments of 128 MiB.

### Credit and backlogs

- **A loan needs no new message.** The receiver refills more than was read, and takes it back by refilling less. Refills ride on the rows that go the other way.
- **Most of a bulk allowance comes with the first grant.** Given from the start, it let a segment that was behind hold 6 MiB of each query's rows, which no account covered. That is now 1 MiB.
  Under 40 clients, a segment that was paused again and again peaked at 182 MiB before and 172 after, while the others peaked at 148 to 179. That is one run of each.
- **A message without credit waits in its stream,** and the thread that reads the grant sends it. The worker goes on while borrowed memory covers its backlog.
- **A load's receiver reads any sender within 1/64 of the last.** Each message says how many rows its sender has sent in all. Counting messages, as before, throttles a sender whose buffer is small.
  Counting the stream's own rows would stall whenever a tenth of the rows stay at home, so that was not built.
- **TLS is read from memory.** rustls took the socket 4 KiB at a time. A frame is now two reads, and up to 256 KiB is one write. This has no switch, and was within the noise here, where a system call is cheap.

A load of 30 million rows, with a quarter buffer. Each is one run after a first.

| | Seconds | Processor seconds | Packets between hosts | Seconds, if a host is always paused |
| --- | ---: | ---: | ---: | ---: |
| The build before | 7.1 | 36.9 | 323,000 | |
| All four rules off | 3.1 | 33.2 | 294,000 | |
| **All on** | **1.3** | **14.5** | **58,000** | **2.1** |
| Without `large_load_messages` | 2.0 | 20.8 | 143,000 | |
| Without `send_backlog` | 1.5 | 16.1 | 55,000 | 2.8 |
| Without `standing_credit` | 1.5 | 15.5 | 57,000 | 2.5 |
| Without `routing_by_size` | 1.2 | 13.6 | 55,000 | |

`routing_by_size` gains nothing here, where a crossing costs what loopback does. It cut the bytes between hosts from 643 MB to 516, the mirrors' files included.
A grouping of 60 million rows amid the same pauses took 0.6 s, 0.8 without standing credit and 1.2 without backlogs. With a round trip of 10 ms and no pauses, the three rules together gave 0.94 s against 1.05.

With the usual buffer, these are three alternating runs of the two builds, in processor seconds.

| | Before | Now |
| --- | --- | --- |
| That load | 20.5; 20.1; 24.8 | 13.9; 14.2; 14.6 |
| A join that moves 60 million narrow rows | 6.8; 6.7; 6.7 | 6.1; 6.2; 6.2 |
| That grouping | 4.7; 4.9; 5.0 | 4.3; 4.1; 4.4 |

Those include a quicker `segments_of`. Among 48 or 192 segments a quarter of the hashes draw again, and that took 2.5% of a profile. They now do so together, without a branch.

On 48 such hosts, a grouping of 100 million rows sent 9,024 messages of 48 KB, and none waited for room. It took 12.1 processor seconds against 14.9. A load of as many rows took 42 against 43:
with half a million rows a segment, keeping their order still means messages of 340 rows. Six such statements at once peaked at 114 MiB.

## Named keys

The facts' key column is scanned first, into a bitmap over the dimension's range. The segments unite those, and the dimension's scan drops every other row.
The search weighs that for each placement, so a thinned dimension may be packed where the whole would have been redistributed. It needs 16 segments, a million rows, and at most 64 million values in the range.

`predicate_transfer` could not serve. It is chosen after the placement, it spools each key of a wide range, and one segment's want of memory makes it useless everywhere.
This bitmap's size is in the plan and in admission, and it rejects nothing outside its range, so stale statistics cost only time. A sparse bitmap travels as its gaps, in a packed table too.

| 60 million facts that name 3% of 10 million keys | Seconds | Processor seconds | MB between hosts |
| --- | ---: | ---: | ---: |
| A dimension, without the rule | 0.45 | 2.65 | 113 |
| With it, as words | 0.31 | 2.89 | 47 |
| With it, as gaps | 0.26 | 2.55 | 15 |
| Four rates for each key, without the rule | 0.86 | 9.18 | 320 |
| With it | 0.64 | 7.05 | 277 |

In the plans for 192 segments, six queries use it. None but `contract_accrual` still moves its facts to meet a dimension by shipper, and that one's build side falls from 114 million rows to 3.5.
**It lost for `history_by_industry`,** which read 104 million more keys on each segment to spare one segment's packing. Its wait went from 10.4 s to 10.8, and its operators' mean time from 7.2 s to 8.8.
So the rule now stops at 500 keys for each row of the dimension, where that query has 1,000. Where between 250 and 1,000 it breaks even was not measured.

## Three skews that only a wide cluster shows

These were read from the large run's plans, and were not measured again.

- **All segments sampled the same places.** Their rows lie in the same order and their choices had the same seed, so one segment got twice the mean of shipper 1's window. The first keys now seed a sample.
- **5% of NULLs is ten segments' share.** `customer_reach` sent them all to one, since its partial grouping had given up. It no longer does so while its first groups have six segments' rows.
- **The same NULLs were a hot key,** so `dozen_joins` redistributed 200 million consignees that lay well. Among relays, NULLs that are hot are now dropped.

## At full size

One run of each build, in seconds alone. The second has changes to the scans and the operators too, and came before the withheld allowances and the limit on named keys.

| | Before | After |
| --- | ---: | ---: |
| Load `shipment`; `invoice_line`; `payment` | 136; 329; 267 | 57; 80; 32 |
| Load `shipment_event`, which moves nothing | 240 | 257 |
| `revenue_rollup`; `dozen_joins`; `customer_reach` | 3.9; 6.7; 6.6 | 1.4; 5.3; 5.1 |
| `contract_accrual`; `rebate_threshold`; `receivables_aging` | 14.1; 33.0; 14.8 | 9.6; 22.1; 11.5 |

The sampled host's idle share in the load of `payment` fell from 72% to 32%. The likely cause, which was not isolated: its rows come from a grouping, which is silent between one part and the next.
While receivers kept their senders within a message of each other, all 192 waited out the silence of each.

## Mirrors, blocks and splitters

These were measured as above, but with 48 million events and on overloaded cores, so only bytes and profiles count. The bytes include some 10 MB of probes. All answers were the same in both builds.

**A mirror is not on its neighbours' host**, so a row whose relay or receiver was a mirror crossed twice. With [a quarter of the jobs on mirrors](hosts-by-their-speeds.md), that would add a third to the bytes.
A bulk motion's column is now the segments that answer on one host, however many. Renumbering the grid's columns of four was reckoned to leave two fifths of the extra crossings. Broadcasts, plans and loads still go by the grid.

**Rows keep their order on the way to each receiver**, so stored keys rise slowly, and a parent's columns come in runs. `wire_blocks` writes a run's value once, and values in blocks of 64 with their own least and width.
That also ends the jump from 32 bits to 64. A sample of 256 rows decides, and the coding took about 0.5% of a profile. Deltas would save perhaps two more bits, but fail wherever the order starts again. They were not built.

| MB between hosts | Before | With blocks | All on mirrors: before | With both |
| --- | ---: | ---: | ---: | ---: |
| `rebate_threshold` | 64 | 42 | 96 | 46 |
| `narrow_rows` | 270 | 217 | 496 | 241 |
| `groups` | 197 | 169 | 319 | 171 |
| `large_band` | 236 | 197 | 431 | 222 |
| `cut_window` | 293 | 148 | | |
| `series_groups`, whose keys have no order; with and without the rule | 422 | 425 | | |

The difference between the second and the last column is what mirrors still cost. On 48 hosts, `series_groups` sent 502 MB from the primaries and 478 from the mirrors, and peaked at 82 MiB.

**Finding a row's piece** among 2,048 splitters took about 60 ns at full size, and 2% of the close. A directory of buckets now replaces most of the binary search, and the second key's scores settle most ties.
In `cut_median` and `cut_window` that took 1,620 samples against 3,170. **Named keys** are now looked up without a branch, which saved only 9% of their time: they wait for the bitmap's cache lines.

## Reckoned, and not built

| Design | Why not |
| --- | --- |
| A relay that forwards pieces unopened | Its sort is about 2% of the close. The sender would sort for 12,288 targets, into runs of 28 rows, and give half of that back. |
| Sending straight to all 192 | Messages of 40 KB need a buffer of 16 MiB. It should win where a segment has gigabytes. |
| A look-up join, with each segment's own keys | It would spare `dozen_joins` its last motion, perhaps 4% of a deck. But the planner cannot see that 179 million rows name only 27 million consignees. |
| A packed table of the named contracts | Three million rows and their bands take about 85 MB on every segment. |
| Hashing again at the relay, in place of a byte for each row's partition | About 0.5% of a deck. |
| One motion for several DISTINCTs | Once the shippers are packed, only the consignees' branch of `customer_reach` moves every row. |
| Costs by route | The model charges 133 ns for a row of 16 bytes, and the large run's plans suggest 100 to 200. |

## Wrong guesses

- That `relayed` meant two crossings. For the largest redistributions of queries it meant one. EXPLAIN now says `by host`.
- That grouping first would mend `contract_accrual`. Each segment's own groups are what move.
- That a backlog is free. At first each waiting message asked for room, so a receiver that was behind got two more frames for each: 155,000 packets, against 111,000 without backlogs. Now only the first asks.
- That 1/128 of a load would do for its buffer. That is 128 messages a stream at any size, which for 30 million rows still cost 22.5 processor seconds.
