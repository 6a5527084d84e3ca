# Release 0.3 on separate machines

## The questions

One machine of 32 cores cannot answer these: its hosts share caches and cores, none is slower than another, and it holds neither 2 billion events beside other work nor 1,000 hosts with a core each.

1. With 40 million events on each host, what share of the rate of 6 machines do 48 have, on `kestrel` and on `scattered`? The aim is 85%, and 0.2.2 had 64%.
2. On the same 48 machines, does `kestrel` run twice as fast as with 0.2.2?
3. Do a short query and the writer take at most 1.5 times as long on 48 as on 6? In namespaces only [their round trips](../round-trips.md) could be counted.
4. When each of 6 racks is lost in turn during that close, are reads and commits back in 15 s, with nothing wrong or lost? In namespaces they were, with a hundredth of the data.
5. Is the close right, through the loss of a machine, on 192 machines? If so, is it on 1,000, and what limits it there? Earlier, 1,000 hosts on 96 cores never finished, and we guessed that starvation was why.

The first four take 54 machines of 2 cores, two for clients, and a few that work out DuckDB's answers and are then given back. The last takes machines of one core.

[The summary](before-0.4.0.md#scale) has the final figures and the commands. **The first four aims were missed**: 61% and 58%; 1.25 times; 1.6 to 2.2 times; and 18.2 s.
The close was right on 192 machines. A request for 1,000 was refused, and 500 were the most to be had. In all this took 332 core-hours.

## At first, 48 machines were slower than with 0.2.2

This was another set of machines than the final one, and a slower one. Each figure is one run of 300 queries.

| `kestrel`, queries an hour | 6 machines | 48 machines | Short queries' medians on 48 |
| --- | --- | --- | --- |
| 0.2.2 | 25,094 | 14,966 | 0.2 to 0.5 s |
| 124d661f | 27,379; 30,190; 23,400; 28,731 | 13,032; 11,997 | 1.7 to 5.4 s |
| without `scan_eviction` (the 48 were in racks) | 28,082; 27,548; 29,529 | 14,808 | 0.3 to 0.6 s |
| and without `large_key_filter` | | 14,438 | |
| and without `host_routing` | | 15,301 | |

Every answer that was kept was right. The records of three of the runs on 6 machines were overwritten.

**The cluster believed that its page cache was full, with 6 GB free.** These VMs' kernel gives back pages that have been idle. A segment took that loss for the cache's limit, and began to evict its own data.
One such segment of 192 puts the coordinator in its mode for data on disk: no mirror is read, and admission stops learning which queries are short. The clue was that the slowest machine sent as many bytes as any other, where under 0.2.2 it sent a quarter fewer.

A loss now counts only if `pgsteal_file` in `/proc/vmstat` has moved lately. It was 0 on those machines, and a cgroup's limit does move it. `MemAvailable` would have missed such a limit.
With a quarter of 20 million events cached, `cold.py` read 6.0 MB a query after the change and 5.6 before, at 209,909 and 201,797 queries an hour, in one run each.
`uneven.py --page-cache` drops pages without any shortage, so the segments no longer take that for one.

I first suspected host routing, the filters and admission's places, and spent seven runs of one deck on switches. They gave 8,400 to 12,500 an hour, and the same setting 8,400 to 10,600. One deck is too short to tell anything.

**A filter of 12 MB went through one machine.** Alone, `unbilled_deliveries` took 4.0 and 4.1 s on 48 machines, and 1.0 s twice without `large_key_filter`. The head's host receives and sends the whole filter once for each row of the grid.
The size that is worth uniting is now divided by those rows. On the final machines the query took 0.8 to 1.1 s. As the table shows, the close gains nothing measurable, since other queries ran meanwhile.

**Host routing saved a quarter of the bytes, and no time**: 4.5 MB a query against 6.0, for 0.240 processor seconds against 0.233. It stays, for networks whose links are the limit.

## Where the other 39% goes

On the final machines a query took 0.199 s of each machine's two cores on 6, and 0.328 s on 48. Of the difference, 0.040 s is in Ledgerline's processes, 0.044 s elsewhere (tunnels, interrupts and time that the hypervisor took), and the rest is idle.
The same compression, on all machines at once, took 3.4 to 6.6 s on the 48 and 3.9 to 4.8 s on the 6. So the slowest of the 48 was well behind the slowest of the 6.

| Alone, the median of three, in ms | 6 machines | 48 machines |
| --- | ---: | ---: |
| `dwell_time`, which moves no rows | 447 | 688 |
| `unbilled_deliveries` | 553 | 911 |
| `contract_accrual` | 487 | 1,097 |
| `rebate_threshold` | 1,037 | 2,443 |
| `history_by_industry` | 303 | 818 |
| `revenue_rollup` | 120 | 324 |
| `customer_reach` | 257 | 1,139 |

A query that moves nothing already takes 1.5 times as long, so 85% on such machines needs work to follow their speeds far more closely than mirror reads do. A share moves by at most a hundredth of the imbalance for each query, so it takes hundreds of queries to act.
Not tried: a quicker balancer, packing a table on several segments, and a narrower tree for tables and filters. `customer_reach` has not been looked into.

## Racks: a failure, twice

Each rack of 8 was cut off from the other machines and the clients, in the order 5, 0, 1, 2, 3, 4. The close's 1,200 answers were right in each run, and no commit was lost.

| Seconds without a commit | r5 | r0 | r1 | r2 | r3 | r4 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| 124d661f | 11.4 | 4.6 | 6.5 | **15.3** | 8.3 | 8.5 |
| feba0023 | 9.9 | 4.9 | 5.1 | **18.2** | 7.4 | 10.2 |

**Both runs stand as failures, and the system is not mended.** Both times r2 had the leader, h0 took over after 2 s, and every segment had a mirror after 6 or 7 s.
Then h0 sent 70 to 140 MB/s for ten seconds while the copies were rebuilt, with both cores full, and other machines idled. A statement that writes took 3 to 8 s.
The clients that time an outage give up after 3 s, and most of the patient ones were still waiting for the coordinator that had been cut off.

After the first run I guessed that the false shortage of cache was to blame, since it kept h0 from shedding its reads. The second run had that mended, and showed the guess to be wrong.
A rebuild should give way to statements, by slowing down while its source's delay grows. That is a new design, and was not built.

## 192, 500 and 1,000 hosts

Nothing had to change for the close to finish on 1,000 hosts, with half a core each, and no live copy was given up there. So starvation very likely was why it failed with a tenth of a core.
All 2,800, 2,500 and 1,300 answers were right. `status` took 5.8 s among 1,000 hosts, and named just the two that were down.

**On 192 machines, look-ups waited for up to 13 s** while other short queries took 0.7. After a recall, the short lane starts its oldest and its rarest query in turn. One that overflowed the full lane did not end its turn, so the oldest never had one.
That cause was read in the code, and is mended, with a unit test. 16 hosts on one machine did not show the waits, and the runs on hundreds of machines were all before the mend, so it is not confirmed.

**A live host lost its four primaries there**, for 12 s, half a minute after the leader's loss. Its one core was full, and it was a neighbour of the machine that had been destroyed. The leader does not log why it gives a copy up, so that is not explained.

**A lower priority for query threads gained nothing.** With `nice` at 10 the 192 machines gave 55,207 and 59,673 queries an hour, against 53,496 to 58,681, and the writer was no quicker.

## One more question

Is the rebuild really what holds up commits when a rack is lost? If so, a `backfill_rate` that suits these machines should end the long gaps, and operators can be told so. That takes the 48 machines for a quarter of an hour.

With 16 MiB/s and feba0023, commits stopped for 5.0, 3.8, 10.1, 10.2, 5.4 and 4.3 s, and reads for 1.5 to 2.9 s. Two whole copies were back within 22 to 27 s, no promise was broken, and the 1,200 answers were right.
That supports the cause, but does not prove it: it is one run, on fresh machines that were nearer each other and gave 23,053 queries an hour against 21,101. It does not replace the failures, which had the default.
