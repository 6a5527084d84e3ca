# Not waiting for the slowest

## The problem

[Mirror reads](either-copy.md) move whole jobs, by what earlier queries have shown. That does nothing for one long query, and is switched off when the data does not fit in the page cache.

## A scan that changes copies

| Option | Verdict |
| --- | --- |
| The mirror scans some blocks, and sends their rows to the primary | The slow host still joins and groups them all. Not built. |
| Both copies run the stage at once | Both need every build side, and every motion gains senders. Not built. |
| Between two [rounds](keeping-finished-work.md), start another attempt with other copies | Chosen. It is the path that a failure takes already, and each block is read once. |

Each segment reports its pace and the rows that it has left. The coordinator moves scans off the host that would finish last, if that saves 15%, five seconds, and twice what the joins took to build. When the page cache is short it must save 30%.

    bench/robustness/lost_work.py --only '^scan' --rows 24000000 --times 60 --segments-per-host 3 --host-cores 0.5 0.5 0.5 0.25 --repeats 1 --faults ''

That took 12.4 s without checkpoints and **8.1 s** with handovers, in one run, for the same processor time. All the quotas together would allow 7.3 s. It serves only queries that run in rounds.
That run went by the last round's speeds, and moved for half a second's saving. On a busy machine with even hosts, a test's query of 7 s then handed over three times. So speeds are now means over at least four seconds,
and the query above would be too short to gain. **It was not measured again.**
The two copies take turns, and never read at once. Beneath a redistribution, the slow receiver holds all scans back alike, so little should move.

## Weights

If a stage gets all its rows through motions and sends them on through another, any mapping of keys to segments will do. The leader weighs each host by its load against the mean, from 25 to 120.
Senders keep the usual hash, and move a part of a light segment's keys to heavy ones by other bits of it. No table is read elsewhere, so this stays on when the data is on disk.

Six hosts of two segments had quotas of 0.8, 0.8, 0.4, 0.8, 0.5 and 0.8 cores. Ten clients repeated a join of 1.5 million rows, off its key on both sides. These are two runs, on a very busy machine.

| | Queries in 10 s | Cores busy, of 4.1 |
| --- | --- | --- |
| Neither | 117, 123 | 2.59, 2.57 |
| Weights | 139, 134 | 3.06, 2.81 |
| Mirror reads | 163, 156 | 3.45, 3.32 |
| Both | 161, 143 | 3.53, 2.99 |

So weights gave 9 to 19% where mirrors may not be read, and **nothing beside mirror reads**. They were not measured from disk. Most of the close's joins meet a stored table, and cannot be weighted.

At first they did nothing at all. Weights moved only as queries asked for mirrors, which is just what queries from disk never do.

## Long queries

[At 20 billion events](where-the-time-goes.md) two hosts idled 6% while the median idled 32%, and nothing relieved them. The code gives two reasons, which were mended together.

- A share moved by a hundredth of the imbalance for each query that started. At one query in four seconds it needed over five minutes to leave its dead band.
  A step now follows the *work* that started, so one long query counts for ten short ones.
- While the page cache was short, no query read a mirror, and a site's cache is always short. That had been reasoned and [never measured](reading-less.md). The exception is gone.
  The load counts only tasks that are ready to run, so hosts that wait for their disks have little, and move nothing.

The shares still settled too slowly, and now come from [the hosts' speeds](hosts-by-their-speeds.md). Before that change, the close did **1,610 queries an hour with mirror reads and 1,105 without**, in one run of each on the same 48 VMs, and sent no more bytes.
The median host idled 29% instead of 46%. On an even cluster from disk, a query read 73 to 82 MB with them and 76 to 80 without.
