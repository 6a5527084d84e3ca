# Where a query's time goes on 192 segments

## The problem

On one machine, 48 hosts had 52 to 67% of the efficiency of 6, and [collectors](small-motions.md) had gained little. So this time I counted first:
each query by itself, its processor time on one segment at both sizes, and every frame on the wire by its kind. With perfect scaling the two sizes would cost the same.

Two models are used here. The *full* one is `scale.py`'s default, on 32 quiet cores. The *small* one has a quarter of its rows, on 10 cores of a busy machine, where the same
run varies by a tenth or more. Unless a line says otherwise, each figure is one run.

- **A short query scales already.** It costs a segment 1 to 3 ms and three messages at either size. Plans, set-up and hubs are not the gap, so I built neither cached plans nor jobs for each host.
- **Dimensions were about half of it.** In the small model, `revenue_rollup` cost 3.3 ms a segment on 6 hosts and 6.6 on 48, where it moved its facts instead of broadcasting the shippers.
- **Relayed rows were most of the rest.** They are sent twice, and on the full model a megabyte sent costs the kernel about 3 ms.
- **Every wake-up is cold.** The sockets' threads took 15% of the time on 6 hosts and 29% on 48, two thirds of it outside the kernel, spread evenly over their code.
- **A sixth of the messages were greetings and their consequences.** A motion that had waited 3 s greeted its receivers, and so bypassed its collector. Under load most motions wait that long.
- **The idle purge ran between heavy queries**, which come seconds apart on 48 hosts. The next one faulted the same pages in again, at up to 5 µs each.

## What was built

**A [packed table](../crates/executor/src/operators/join/packed/mod.rs).** One segment builds a dimension's join table, and the others copy it: a bit for each key, and a byte or two for each row.
Spark broadcasts a built relation in the same way. On the full model, `kestrel` on 48 hosts gave 28,081 queries an hour with the rule off, and 31,718 and 33,972 with it on.

| Milliseconds on a segment, small model | 6 hosts, off | on | 48 hosts, off | on |
| --- | ---: | ---: | ---: | ---: |
| `revenue_rollup` | 3.3 | 2.5 | 6.7 | 3.1 |
| `dozen_joins` | 9.1 | 7.0 | 16.2 | 11.6 |
| `history_by_industry` | 10.7 | 9.8 | 16.3 | 11.4 |
| `customer_reach` | 6.0 | 4.9 | 9.7 | 7.8 |
| `on_time_by_route` | 3.0 | 2.4 | 3.4 | 2.6 |

It helps 6 hosts too, so it raises the speed more than the efficiency. Text columns then came to share a lane, and small codes to be sent in fewer bits, which took `revenue_rollup` from 292 kB a segment to 165.

The alternative was a copy of each dimension on every segment, stamped with its commit. I reasoned it through and did not build it. It saves only the copying, which I put at 4% of the close. Against that, it needs
a budget and eviction, an agreement before each join, and a planner that guesses whether a table will stay unchanged. And it cannot hold a filter or a join beneath the build side, as a packed table does.

**A large filter goes up the tree as positions**, since one segment has set few of its bits. With that, and with duplicates dropped more readily before a relayed semi join, `unbilled_deliveries` sends 1,470 kB a segment instead of 2,680.

**A motion greets after a second of work**, or 30 s of waiting. **The purge waits** while queries keep coming, for up to two minutes. These two were not measured alone.

## Tried, and not kept

These are closes of 200 queries on the full model's 48 hosts, in this order. The last four lie within the spread of the first.

| | Queries an hour | Milliseconds on a segment |
| --- | ---: | ---: |
| As it is | 33,972; 31,718 | 17.5; 18.5 |
| No mirror reads | 34,140 | 17.4 |
| Twice the motion buffer | 35,653 | 16.7 |
| 8 clients instead of 40 | 32,575 | 18.2 |
| One worker for each segment | 33,782 | 17.6 |

Cutting integers to the bit on loopback, as is done between machines, sent 40% fewer bytes for the same processor time in the small model. On the full one it gave 39,971 queries an hour against 38,554, which is within the noise.

**Optimising the release build as a whole** was the largest gain after packed tables, since cold code costs by the pages and calls that it touches. With `lto = "fat"` and one codegen unit, a query of the small
model's close on 48 hosts took 4.4 and 4.4 ms a segment, against 5.1 and 5.3, in alternating runs. On 4 hosts it took 10 and 15% less. The cap held for the 33 hogs of `caps.py` that were tried of those that may be refused.
Thin LTO with one unit gave 38,554 queries an hour on the full model's 48 hosts, together with the smaller tables and filters above, and 430,292 on 6, where those matter little and the close had given 379,672.
But the fat build took 16 minutes on a busy machine, and the thin one 310 s on a quiet one where the usual takes 130. So neither is the default:

```sh
CARGO_PROFILE_RELEASE_LTO=fat CARGO_PROFILE_RELEASE_CODEGEN_UNITS=1 cargo build --release
```

Two designs were only reckoned. **A relay that forwards pieces unopened** would save its sort, about 12 of `rebate_threshold`'s 150 ms, and give some of that back in short runs.
**Sending a large motion directly** saves the second leg, about 7 ns a byte, but costs 191 small messages and their credit for each buffer, about 5.

## The floor

[runs/scale.md](runs/scale.md) has each query's cost on the full model. For `kestrel` the close cost a segment 12.1 ms a query on 6 hosts, and 17.5 on 48. An efficiency of 90% allows 13.4. I divide the 5.4 ms between them as follows. The last three lines are apportioned from the queries' plans.

| | ms | Could it go? |
| --- | ---: | --- |
| The same work is slower among 192 processes: `dwell_time` moves no rows, and costs 16% more | 1.6 | Not on one machine |
| The writer, its auditor and idling, which go by the second while queries are eleven times rarer | 0.8 | Some of the idling |
| The second leg of large motions | about 1.6 | Only with fewer, larger processes, or memory shared within a host |
| Dimensions: the tables' bytes, and the 4.8 million consignees, which are still redistributed | about 0.9 | Part has gone since |
| Large filters | about 0.5 | Part has gone since |

The first two alone leave 83%. So **I do not think that 90% can be reached on this model** while each copy is a process of its own. Part of the first is the model's: on 48 machines no host would share its caches with 47 others.

## What I got wrong

I first forced a table of 20 million rows with no estimate of its size. The rows that waited on the head took all that the query could borrow, the table was refused, and the fallback broadcast the rows: 30 s, where
redistributing took 0.4. Now those rows spill after 12 MiB, and admission promises each segment the table's bytes. The fallback is still that slow when it happens, as it does if a column has far more words than its statistics say.

## Not done

- Packed tables for sparse, composite or text keys, for long text, and beyond 48 MB. 200 million consignees are redistributed.
- One segment packs a table alone, and sends it to 26 others. That wait has not been measured on separate machines.
- The leader still calls every primary to prepare a commit, and every copy to tell it.

## Bounding the fallback of a packed table

**The problem.** Rows that turn out not to suit a packed table are broadcast as they are. A plain broadcast may send a segment no more rows than a redistribution would have moved,
but the test of the close's plans lets this fallback send ten times as many. The close's worst is 9.1.

**Tried: offer a packed table only within the plain bound** (559101c8). That is one condition in the join search. It takes away just the packed tables that gain the most, and seven of the close's sixteen plans changed.
These are alternating runs on 48 hosts of 4 segments, on one machine of 32 threads, with 200 million events, seed 143 and five decks. Every answer was right.

| | Before | With the bound |
| --- | --- | --- |
| Queries an hour | 71,059; 78,300; 79,483 | 62,611; 70,949; 71,834 |
| `dozen_joins`, p95 in seconds | 3.8; 3.1; 3.1 | 15.9; 13.7; 12.8 |

It cost 9 to 12% in each pair of runs, to guard against a rare case, so it was removed.

**Built later.** The fallback is now [a redistribution of both sides](one-shuffle.md#when-a-table-cannot-be-packed), so the bound holds with no plan lost.
