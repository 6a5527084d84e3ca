# Many segments: direct connections against relays

## The problem

With 48 hosts of 4 segments the close was right, and slow. `bench/benchmarks/wide.py costs` counts what each query sends (TCP segments
that carry data, from `ss`) and the processor time of all processes, less that of idling. These are means of the deck
at 10 million events, so that nearly all of it is overhead. The machine was busy with other work: trust the counts
more than the times.

| Segments | | Messages | kB | Processor ms | Messages of the coordinator | Its ms |
| --- | --- | --- | --- | --- | --- | --- |
| 8 | before (`8d412da`) | 163 | 1,140 | 43 | 33 | 2.4 |
| 8 | after (`84b6ebc`) | 115 | 1,086 | 41 | 28 | 2.3 |
| 24 | direct | 522 | 2,039 | 75 | 73 | 3.7 |
| 24 | relayed | 258 | 3,120 | 67 | 15 | 2.3 |
| 48 | before | 3,824 | 5,533 | 186 | 166 | 5.3 |
| 48 | direct | 1,928 | 3,424 | 144 | 140 | 4.8 |
| 48 | relayed | 590 | 4,357 | 116 | 27 | 2.8 |
| 192 | before | about 53,000 | 26,000 | 1,531 | 594 | 17.9 |
| 192 | relayed (`84b6ebc`) | 5,298 | 13,458 | 505 | 47 | 4.6 |

(`ss` missed some sockets in two queries of the earlier run at 192, which makes that count a little low.)

Every motion cost 192 x 192 messages of rows and as many ends, whatever it carried, and so did every run-time filter.
A full buffer became 192 messages of 3 kB. Every plan carried 192 addresses to each of 192 segments.

## Options

All three are in the code, as one design with one number: the width of a [grid](../crates/plan/src/grid.rs). Each segment talks only
to its own row and column. `SET ledgerline.grid_width` chooses: 1 is direct, 4 makes each host a row, and 16 is about square.

| 48 x 4 on one machine | Direct | Relayed by host | Square |
| --- | --- | --- | --- |
| Peers of a segment | 191 | 50 | 26 |
| The close, 100 million events: queries an hour | 37,300 (32,200 to 40,400) | 66,800 (61,900 to 76,900) | **90,200** (75,300 to 91,000) |
| Redistributing 200 million rows and joining them: processor seconds | 75 | 33 | **29** |

The close is the median and range of three runs of two decks on 32 quiet cores. Before any of this it gave 25,800
(24,900 to 26,800), but other work on speed came in between, so only the three columns compare fairly.

I expected direct connections to win for large motions, since a relay copies every row twice. They lose by as much as
for small ones: with bounded buffers, more receivers only mean smaller messages. Relaying by host sends half as many bytes
between machines as the square does, which loopback does not charge for. On a slow network it may be the better one.

At 24 segments relays saved a tenth of the time for half as many bytes again, so a cluster of up to 32 stays direct.

## What else changed

- **The coordinator talks to one column**, the query's *hubs*, picked at random. They pass the plan on with only the addresses that
  each segment needs, merge statistics, and combine partial groups once more.
- **Run-time filters** are united up a tree and sent down it: two messages a segment, at any size of cluster.
- **A stream's last rows carry its count**, which saves the separate end. A stream still ends only by that count.
- **Larger and denser messages.** Above 8 segments a sender borrows up to four times its buffer while memory is spare.
  Between machines, integers are cut to the bit.
- **Probes** between hosts were 9,000 of the 10,500 messages a second of an idle 48 x 4, and grew with the square.
  Hosts that share no segment now probe each other less often as the cluster grows, which leaves about 4,500 and 0.65 of a core. The price is that a cut
  between two such hosts is found up to 15 s later.

## What went wrong

These three were found on separate machines, with 2 billion events.

- **Broadcasts were priced too low.** The planner broadcast 600,000 shippers to 192 segments, and built hash tables of up to 114 MB on the
  facts. It now charges for bytes that change machines, and trusts a run-time filter less under such a broadcast. Those two
  figures were fitted to one run's plans, not measured alone.
- **Relays blurred the order of a load.** Each leg mixes a buffer's worth of rows, so a window no longer found its partitions
  [clustered](clustered-keys.md), and spilled. On a small copy of the case it took 17 MB, against 11 after a direct load. With
  each leg's buffer halved it takes 10. Relayed loads also wait longer for a slow sender, which is reasoned and not measured.
- **A receiver reserved its whole budget** however few its rows. With two legs for each motion that was more than admission had
  set aside, and a small COPY was refused memory. It now reserves what it buffers.

## The checks

`bench/benchmarks/wide.py` runs on any cluster, and on 39 segments in the test suite. On 48 x 4 with 100 million events, three times:

| | |
| --- | --- |
| The close, and `dozen_joins` alone | 0 wrong, 0 failed; a primary peaked at 56 MiB, the coordinator at 81 |
| The skewed join | the busiest segment has 1.36 times its share, and 58.1 by a plain hash |
| 12 queries of four 192 x 192 motions at once | 105 sockets and 2 workers a primary, as before them; at most 4.2 MB a motion |
| A query on one key | one segment, 7 or 8 messages |
| A commit on every segment | 25 to 39 ms at the median; no torn snapshot |

Those runs idled at 1.2 to 2 cores and 50 MB/s: the bandwidth probes that time links between neighbours had just been added, 384 of 256 KiB every 2 s.
A cluster of that size now sends them every 10 s, and so finds a slow link up to 8 s later. It idles at 0.75 of a core.

250 hosts of one segment held on 12 machines. 1,000 did not: the probes' first dials, one for each pair of hosts, swamped the handshakes, and
starting took 296 s. Above 256 hosts only neighbours now probe each other, so there **a cut between two other hosts is not routed around**,
and queries that need that link fail until it heals. [A failed dial now starts a probe](slow-or-dead.md).

400 segments also ran the close rightly on one machine, with 10 million events. The skewed join failed its check there, at 2.25:
statistics keep no key with less than 0.1% of the rows, which is 0.4 of a segment's share.

## Not done

- **A redistribution to some of the segments.** The hubs' partial aggregate serves the common case, of few groups, for no extra
  message. Any other motion cost each segment 2√N messages even for ten rows, until [collectors](small-motions.md).
- **A broadcast reaches each segment, not each host**, so a host of four receives it four times.
- **Heartbeats, prepares and news of commits** still go from the leader to each copy. They grow only in line with the cluster: an idle
  leader used 5% of a core at 192 segments, and 8% at 400.
- A percentile of a few huge groups is still computed on a few segments. Each query picks others.
- A join with a table that grows with the cluster cannot keep its speed: the table is either broadcast whole, or the facts move.
