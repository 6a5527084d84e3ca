# The least to move, and how to move it

With 20 billion events on 48 hosts of 4 segments, a deck of `kestrel` took 331 s, and its queries alone add up to 348 s. An INSERT took 348 s to redistribute
4.9 billion rows, while the one host that was sampled idled 58%. This is a plan: nothing in it has been built.

**[M]** is measured, on those hosts or on a local cluster of 0.4.0 with 8 segments and 2 million events. **[C]** is computed from that, the code and the
generator. **[G]** is a guess. Paths are under `crates/`, and `motion/` is in `executor/src/operators`.

## What the close moves

Rows are those of the local EXPLAIN ANALYZE [M] times 10,000, with `day` at 200 (565 for receivables) and the mode `road`. Distinct counts are from the generator's
formulas. Bytes are those that cross between hosts, with each column cut to the bit [C].

**No plan was made for 192 segments.** Motions that were seen in the large run are marked [M]. The others are inferred from smaller plans and the planner's limits.
"Least" is the best plan that I found for these tables, and no proven bound.

| Query (times in a deck, seconds alone [M]) | Today | GB | Least | GB | Mechanism |
| --- | --- | ---: | --- | ---: | --- |
| `dozen_joins` (6, 7) | 581 million events and 200 million consignees | 8.5 | 70 million keys out, 3 bits back for each | 0.4 | Look-up join |
| `contract_accrual` (2, 15) | 1.96 billion events [M], of which 30% should stay; 80 million contracts | 10 | 2.4 million contracts to each host | 0.9 | Named keys |
| `rebate_threshold` (2, 33) | 2.48 billion lines, 743 million of them by the square grid; packed shippers [M] | 28 | Each line once | 21 | One crossing |
| `customer_reach` (4) | 249 million shipments, twice [M] | 3 to 5 | 237 million pairs of tier and consignee | 1.0 | One motion for a grouping |
| `unbilled_deliveries` (2) | 1.03 billion ids | 5 | The same, as gaps of 17 bits | 2.2 | Deltas on the wire |
| `receivables_aging` (2, 21) | 1.19 billion payments; packed shippers | 8.6 | The payments | 7.1 | None |
| `revenue_rollup` (6) | 20 million packed shippers to each host | 0.9 | 611,000 of them | 0.07 | Named keys |
| `history_by_industry` (4) | The same | 0.8 | The same | 0.07 | Named keys |
| `top_shipper_trend` (4) | 150 to 210 million partial groups | 1.3 | 101 million | 0.6 | Grouping by host; not worth it |
| `on_time_by_route` (6), `dwell_time` (2, 16) | Lanes, and final groups | 0 | | 0 | None |
| **A deck**, over all four modes | | **163** | | **71** | |

- **The link is not the limit** [C]. 163 GB in 331 s is 10 MB/s a host. Four fifths of the least belongs to
  `rebate_threshold` and `receivables_aging`, so better plans alone will not triple the close.
- **The facts name only 611,186 of the 20 million shippers** [C], because the generator cubes a draw of a million values. The gain of named keys rests on that.
  With smooth ids a host would name 7.7 million, and a segment 2.6 million. Decide by the keys that are counted, and test both kinds.
- **Grouping `contract_accrual` by shipper and day hardly helps** [C]. There are 219 million such groups, but a segment sees 28,000 pick-ups a day, mostly of different
  shippers. The partial groups are 1.24 billion, against 1.37 billion rows outside the hot key.

### The mechanisms

**Look-up join.** The probe rows stay. A worker holds a buffer of them, sends its distinct keys to their owners, and gets the columns back in the same order.
The consignees cannot be packed, since 225 MB is over `MAX_BYTES` in `planner/src/join/packing.rs`. Add a `Move` to `Placer::placements` for a unique key on which the
build side already lies. The result keeps the probe's locus. Requests and replies need separate credit, and an owner must
answer while its own probe waits, or two segments deadlock.

**Named keys.** `join/transfer.rs` already thins a build side by the probe's keys, but cannot help here. `build.rs` asks `transfer::best` only after the search has placed
the join, so thinning never turns a redistribution into a broadcast. And `runtime_filter::max_exchanged_bytes` allows the shippers a filter of 52 KB, where a bitmap takes 2.5 MB.
Offer the thinned side as a candidate in `Search`, and size its filter by the motion that it saves. The contracts then need a packed table with several rows for a key
(about 20 MB), which `packing::size` refuses by `NEARLY_UNIQUE`. For the shippers alone, a second scan of the facts may cost more than the 17 MB a host that it saves.

**One motion for a grouping.** No hash serves two different DISTINCTs, so tagging rows for one shared motion saves nothing. Redistribute by the argument with the most
values, and reduce the rest where they lie: shippers as bitmaps, and the median by `Coarsen`. Both exist, in `place/{aggregate,percentiles}.rs`.
I could not tell which two of the three branches move every row.

**Grouping by the rows seen.** `early_aggregation::local_reduction` wants an estimated fourfold gain from groups that all fit in 12 MB at once. It ignores hot keys and
clustering, which `aggregate/partial.rs` already sees as it runs. Relaxing it gains little here.

**Cost.** `Cluster::motion_cost` charges two crossings for every redistribution, even one that goes by host, and none for any motion on 32 segments or fewer.
It charges a broadcast's crossing to each segment, though it enters a host once. It should ask the function that routes the motion, and use packed widths.

## Why every large motion was `relayed`

Above 32 segments, `best_width` in `plan/src/grid.rs` makes a grid, here 16 by 12. `Grid::is_relayed` is then true for any motion between all segments, whatever its size,
and `planner/src/explain.rs` prints that. **The word hides two different routes**, which `Plan::motions_by_host` in `plan/src/host_routing.rs` chooses between:

| Route | Taken by | Crossings of a row [C] |
| --- | --- | ---: |
| By host | Broadcasts, and redistributions estimated at 75 million rows or more | 0.98 |
| Square | Smaller ones; every `Explicit` motion, as for shipper 1's window; **every motion of a plan with an `Insert`** | 1.67 |

Both routes have a second leg, in which one worker (`send::relay`) unpacks, scatters and packs each row again.
By host, that leg is a socket within the machine, and is encrypted too.

## What limits messages and bytes in flight

These follow [C] from `motion_buffer_bytes` of 2 MiB, which `Tuning::for_plan` halves. None depends on the round trip or on the memory cap.

| | A query, first leg by host | A load, either leg | Where |
| --- | --- | --- | --- |
| Send buffer | 1 MiB among the workers, borrowing up to 4 | 128 KiB, borrowing only up to 256 rows a stop | `send_leg` in `motion/send.rs` |
| Stops | 48 | 16, and then 12 | `Grid::peers` |
| A message | 11 to 87 KB | **About 300 rows, or 4 KB** | `Outlet::flush` |
| Sent without asking | 32 KiB a stream | 32 KiB a stream | `inbox::allowance`, `has_large_allowances`, `SiteContext::streams_of` |
| The receiver's pool | 512 KiB for all senders | The same | `Inbox::open` |

- A full message of a query is larger than its allowance. So `MotionSender::send_one` sends `Want` and waits for `Grant`: three frames and a round trip for each.
- `Outlet::flush` returns only when every stop has taken its message. One slow receiver stops that worker, and a load has one worker.
- `Cipher::write` hands the kernel 64 KiB at a time. `Cipher::read` gives rustls the bare socket, which it reads 4 KiB at first and never over one record.
  By `strace`, a segment read 880 KB of a query in 88 calls, of at most 16,406 bytes, and wrote as much in 22. Of a load's 228 reads, 130 were of 4,096 bytes [M].

## Why the INSERT idles

The primaries' processor time for it locally, with TLS and 495,000 rows, as medians of seven alternating runs on a loaded machine [M]:

| | ns a row | One segment's writes over 1 KB |
| --- | ---: | ---: |
| No motion | 405 | |
| Direct, `motion_buffer_bytes` of 4 MiB | 567 | |
| Direct, 2 MiB | 638 | 57 |
| Direct, 1 MiB | 753 | 99 |
| Relayed, `grid_width` of 4 | 730 | 65 |

The slope is about 170 µs a message, with the small batches that follow it [C]. Two legs of 300 rows then cost 1.1 µs a row, or twice all the other work.
The large run spent 2.9 µs a row, if the sampled host was typical [C].

**My best explanation [G]: small messages saturate the slowest host, and all 192 segments keep step with it.**

1. `InStep::listen` in `motion/in_step.rs` reads only from the sender that is furthest behind, and waits up to 1 s for it while other rows are ready. Relays and writers both do so.
2. The senders that are ahead fill the pool, and stop in `flush`. So when the last one pauses, every writer soon does too.
3. Each sender needs credit from 16 relays, and each relay from 12 writers. A writer stops reading while it sorts a window or waits for its last file
   (`Appender::end_file`), and only COPY has `read_ahead`. With the pool full, its senders have 32 KiB each, or half a second.

The load therefore runs at the pace of whichever host is slowest at each moment. Lasting differences between hosts explain about 27 points, the close's median idle share.
I put the rest down to pauses at different times. Flushes of 1 to 3 s were seen in that run [M].

It is not the round trip, since a sender flushed only every 60 ms, nor bandwidth, at 6 MB/s a host [C]. **The idling was not reproduced:** the local load was too short.
To test this, sample every host, and count `InStep`'s waits. If all hosts idle at once, blame its timeouts, which may take a quarter of the time before it gives up.

## The steps

All gains are [G], and are seconds of the deck's 348 or of the INSERT's 348. Measure each alone, with delay between namespaces and one slow host.

| | Step | Gain |
| --- | --- | --- |
| 1 | Snapshot the close's plans for `grown_freight(KESTREL, 200.0)` on 192 segments, in `planner/tests/plans/close.rs`, with `host_size` 4 and 611,000 shippers in the facts. Have EXPLAIN ANALYZE show each motion's route, bytes, messages and waits. | Checks the first table |
| 2 | Route by size alone, loads and `Explicit` too. Let a load's buffer grow to 4 MiB with the rows that it has sent, so that small loads keep their order. At this size that mixes about 3 days of 730. | INSERT to 170 s; deck 8 s |
| 3 | Let `InStep` read any sender within that distance of the last, counted in rows. Give every load `read_ahead`. | INSERT to 120 s |
| 4 | Give each stop a queue, so that `flush` waits only for memory. Grant a large motion standing credit for two messages a stream, about 8 MiB, borrowed and given back under pressure. | Deck 15 s, and less idling |
| 5 | Read TLS through a pooled buffer of 256 KiB, and write as much at once. | Deck 8 s |
| 6 | The look-up join, with the corrected cost. | Deck 22 s |
| 7 | Named keys within the search, and packed tables with several rows for a key. | Deck 12 s |
| 8 | One motion for a grouping, and deltas for ascending columns in `packing`. | Deck 10 s |
| 9 | Have the first leg sort by final segment, and the relay forward those pieces unopened. It was [reckoned before](scaling-further.md#tried-and-not-kept). | Deck 8 s |

Together that is about a quarter of the deck's work, or 1.3 times the rate, and up to 1.6 times if the idle share also falls below 10%. The rest must come from operators and spills.
A moved batch stays a `NarrowBatch` sorted by partition. Steps other than 3 and 5 change what both ends must agree on, so they need the cluster's version.

## Wrong guesses

- That `relayed` meant two crossings. For the largest redistributions of queries it means one.
- That grouping first would mend `contract_accrual`. Each segment's own groups are what move.
