# Round trips in a large cluster

## The problem

Alone on 48 separate machines, a short query took three to five times as long as on 6, and the writer 1.7 times as long. The leader's machine was always among the busiest.

**The floor.** A read needs half a round trip for a client that is half as far away, one for the leader to confirm its term, and one to send the plan and get the rows. Hubs add one more. That is 2.5 and 3.5, or 1.4 times.

## Counting

[round_trips.py](../bench/benchmarks/round_trips.py) times each statement with 3 ms between hosts and with 100, and divides the difference. The kernel had no netem, so [each cable is a process](../bench/harness/distant.py).
The machine's load was 100 to 200 on 32 cores, so the times at 3 ms said little, and a count can be off by one.

| Round trips, 4 segments a host | 0.2.2, 6 hosts | 0.2.2, 48 hosts, two runs | Now, 6 | Now, 48 |
| --- | --- | --- | --- | --- |
| Four short queries on every segment | 2.5 to 2.8 | at best 3.2 to 3.4; two took 19 in the best of five tries | 2.5 to 2.7 | 2.2 to 3.5, in the median try |
| Their messages, for each host | 3 to 6 | 14 to 30 | 1 to 8 | up to 6 |
| A look-up on a segment not yet asked | 2.7 | 7 to 11 | 2.7 | 10.6 |
| The writer's transaction | 52 | 184 | 43 to 54 | 51 to 62 |

I had expected collectors and agreements to be the cause. Those queries have none. **The cause was dialling.** Connections for plans and rows closed after 4 to 6 idle seconds, and each query
drew a new head, and so a new tree. A dial is TCP, the proof of membership and TLS, or over four round trips, and a query could make four in turn. Six hosts use the same few connections for every query.

## What changed

- **Beyond 32 segments, such connections stay for five minutes**, up to 256 of each class in a process. Smaller clusters give them back as before, and so still dial twice after a pause.
- **A query that runs alone keeps the last head.** A retry, or a query beside others, draws a new one. These two were measured only together.
- **A hub asks its whole row for a narrow table's statistics at once**, and not four at a time. That is two round trips and not five, by count, and three of the writer's statements pay it.
- **A commit finds its storages by hints** that are checked against the catalog. With 110,000 other partitions, an INSERT cost the leader 12.2 processor ms and now 7.9; with none, 8.0 and 8.5.
  An exact index would have had to be rebuilt as a transaction's DDL is replayed for each statement. A commit that changes a relation still goes through the catalog.
- **Statistics that are fresh are read without waiting.** Before, every query took a table's queueing lock, and a writer held it while gathering its own. 300 clients of one small join made 328 queries a second and then 453, in one run each, side by side.
- **The failure detector** looks each copy up once, and no longer counts every link for every host. An idle leader of 48 hosts used 160 processor ms a second and then 113, which is within what the load varied by.
- A snapshot asks for the row counts that have risen, by an index and not by a pass over all.

## Not built

**Prepares by way of hubs** would spare the leader 180 of the 1,056 messages that its host sends for the writer's transaction, and add a round trip. The heartbeats that follow a commit would remain, and an idle leader sends as many each second.
So the leader's work for a commit still grows with the segments written. To end that, heartbeats must go by host, which changes what silence proves.

A write takes two snapshots, each confirmed by a majority. Sparing the second would save 8 of the writer's round trips at any size.
