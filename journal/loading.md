# Loading: what held one stream back, and how files are shared out

## One stream

The goal is 300 MB/s of CSV through one `COPY FROM STDIN`, mirrored and flushed.

    ledgerline up --dir /tmp/ll --port 6000 --detach
    python bench/workloads/closebench.py load --dsn postgresql://ledgerline@127.0.0.1:6000/ledgerline --rows 10000000

The suspects were the segments' writing phases, which had been cut to one worker each to keep rows in order, and the
lockstep between their senders. Both guesses were wrong. The machine was too busy for wall times to mean anything,
so we read each thread's processor time from `/proc`, after 974 MB:

| Threads | Seconds |
| --- | --- |
| Coordinator, sessions (read the socket, find the ends of rows) | 1.2 |
| Coordinator, the one worker that distributes the pieces | **3.5** |
| Each of 8 primaries, workers (parse, route, encode) | 1.2 |
| Each of 8 primaries, sockets | 0.3 |

A serial stage of 3.5 s cannot pass 280 MB/s. `perf` put it in LZ4: a motion compressed every string column, and a piece
of CSV is one long string. Two changes followed.

- `7af4ae7`: raw bytes are not compressed. That worker then took 0.57 s for 777 MB, a fifth as much for each byte. Between
  machines the coordinator now sends as many bytes as it receives; no real network was measured.
- `19f805b`: four pieces may be on their way at once. A piece is larger than a sender's allowance, so each waited a round
  trip for credit. This was reasoned, and not measured apart from the first change.

Motions within one machine have since stopped compressing anything; these figures are from before that.
On an idle machine with 32 cores, 4 hosts x 2 segments, the median and range of three alternating runs at 10 million rows:

| MB/s | `f58a84e` | With both |
| --- | --- | --- |
| To the leader | 188 (175 to 192) | **474** (449 to 475) |
| Through a standby | 182 (171 to 185) | **454** (394 to 464) |

One run at 100 million rows copied 10,098 MB in 17.4 s, which is **579 MB/s**. The cluster's folder then held 4,404 MB,
or **2.2 GB a copy**, against a limit of 2.5. The standby's forwarding needed no change. We did not find out what limits it now.

## Files

**Splitting one large CSV file.** Three ways were weighed, and only the last was built.

1. Give each segment a range of bytes. A reader that starts in the middle cannot know whether it is inside quotes, or
   on which line. And eight distant ranges, read at once, put eight distant times into every block.
2. Have every segment read the whole file, and keep every eighth piece. That is exact, but reads it once for each segment.
3. Have one segment cut the file and distribute the pieces, as the coordinator does for a client. It is exact, reads the file
   once, works when only one host has the file, and shares all the rest of the plan with `STDIN`.

The reader cost about 0.8 s more than its neighbours for 777 MB, so one should feed about a gigabyte a second. Hence
one reader for every eight segments; that ratio was not tried on a larger cluster. One file never has more than one.

**Shared folder, or each host's own?** The first idea was to infer it, by treating files of one name and size as one file.
But hosts that each write `part-0.csv` in rows of a fixed width would lose all but one, and while a host is down nobody can
know what it has. So the configuration says which it is, and the listings are only used to catch it lying.

**The record of rejected rows** is an ordinary table, which each segment appends to within the load's statement.
Greenplum keeps side files, which do not commit with the load; ours needed no new storage, and no change to commit.

10 million events, on the idle machine (median of three). Order, from one run on a busy one, is the median range of `event_id` in 4,096 consecutive rows
of one segment, where perfect order would give about 33,000:

| From | Seconds | Order |
| --- | --- | --- |
| One CSV file, 777 MB | 1.44 | 71,000 |
| One Parquet file from DuckDB, 180 MB, row groups of 122,880 | 1.43 | 881,000 |

Parquet's rows are mixed across the eight row groups that are read at once. That is under 1% of a table of 100 million rows,
so we accepted it; with row groups of a million rows it would be 8%, and pruning would suffer. The two primaries that we watched peaked at
48 MiB while loading Parquet, the `parquet` crate's code included, and at 44 MiB for CSV.

## Wide rows, and 192 segments

Wide CSV took 27 processor nanoseconds a byte, against 16 for narrow rows, and on 192 segments 104 and 63. We had blamed waking threads. The profile of the wide load
was a long tail of slicing, joining and freeing arrays: buffers were sized in bytes, so a message had 28 rows and a hundred columns.

- **Messages are sized in rows.** A load's buffer borrows memory until it has 256 rows for each receiver, and wide pieces of CSV are twice as long.
- **With relays, one row of the grid parses.** Larger buffers on all 192 segments would have mixed the rows of every block several times as widely. Fourteen parsers
  with buffers eight or nine times as large mix about as many as before, by arithmetic and not by measurement. The other streams are ended at once, so nobody waits for them.
- **Tokens are found without branches, in two frames at once.** That was a fifth of what was left. In a scratch program on four columns, the old search took 5.1 to 7.4 ns
  a byte, six look-ups without branches 4.1 to 6.1, and two frames in step 4.0 to 4.5. Collisions in the table cost up to 1% of the ratio.
- A string that a dictionary already has is not counted again for the statistics, and the dictionary's entries are fetched in a loop of their own.

Sending raw lines to their own segments, and parsing them there, would make a message's cost independent of the table's width. It needs the key to be parsed twice, and was not built.

`bench/benchmarks/writes.py`, on one VM of 8 cores with its data in memory, so without a disk's waits. The 192 segments are 384 processes on those cores.

| Processor ns a byte (MB/s) | Before | After |
| --- | --- | --- |
| Wide, 8 segments | 26.8 (232), 26.5 (222) | 16.3 (378), 17.7 (327), 16.1 (365) |
| The same, alternating, later, when the VM was slower | 33.4 (186), 33.5 (190) | 20.2 (270), 19.2 (299) |
| Narrow, 8 segments, alternating | 16.8 (336), 17.3 (330) | 16.1 (344), 17.4 (317) |
| Wide, 192 segments | 104 (71) | 53 (132), 55 (130) |
| Narrow, 192 segments | 63 (106) | 34 (190), 34 (190) |

Wide rows now cost from as much as narrow ones to a quarter more. **400 MB/s was not reached on these 8 cores, and 192 segments are still at half the speed of 8, or less.**
There, each segment gets only 12 MB, so training its compressors and touching fresh memory are a quarter of the time. A larger load was not tried.

Filling `scattered` by SQL at 40 million rows had become dearer with the paged dictionaries and Bloom filters, and less than half of that was taken back.
In five alternating runs on a VM whose speed varied, it took 17% more processor time than release 0.1 before these changes, and 10% more after.

**Receiving while a block is encoded.** On an idle machine of 32 cores the wide load ran at 320 MB/s and used only a fifth of them. A writer stops receiving while it
encodes a block, and every parser then waits for it. So a second task now receives up to 8 MiB ahead, in borrowed memory, under `elastic_motion_buffers`.
In three alternating runs of 1.2 GB on a heavily loaded machine, it gave 190, 208 and 203 MB/s against 180, 181 and 172, for about the same processor time.
It was not timed on an idle machine, nor on 192 segments.
