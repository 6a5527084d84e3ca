# Rolling upgrades

## The problem

Four places compared a version for equality: the handshake, a segment's log, the Raft file and a column file's footer. The
wire's had reached 12. So two builds could not meet, and a change to a stored format meant loading the data again. Stopping a host
was a crash, too: safe, but it failed the writes in flight, and had other hosts copy all of its data.

## One version

A build supports a range of versions, and the Raft log holds a cluster version that says which forms may be written
(`model::version`). That is CockroachDB's and Kafka's way. These were weighed by argument, and only the chosen ones were built.

| Question | Chosen | Rather than |
| --- | --- | --- |
| How many numbers? | One | One for each format. An operator asks only "can I still go back?", and every combination would need a test. |
| What decides the form of a message? | The cluster version | The version negotiated on each connection. Plans and heartbeats are relayed, and log entries are both sent and stored, so the next hop is the wrong thing to ask. The handshake only checks that the ranges meet. |
| Who raises it? | An operator, by `raise-version` | The last host to restart. The days after an upgrade are just when one wants to go back. |
| How does code learn it? | One atomic in the process | A parameter through every writer. The price is that one test process cannot hold clusters of two versions. |
| How is an old build stopped? | An empty file, `format-version-N`, read before anything else | Each file's own header, which is still checked. By the time that a copy reads its log, its host has rewritten the configuration and written logs. |

**The folders are pinned before the raise is logged.** The first design had each host mark its folder when it heard of the raise.
But a host could then go back between the check and the entry, and a standby stores entries before it applies them. So the leader
asks every host, has each pin its folder, and only then appends. After a raise a process also stops offering the older
versions, which shuts out an old build that starts with an empty folder.

One gap remains. A new or restored folder is pinned when its host first hears from the leader, and its coordinator may have
copied the log a moment sooner. An old build that is started on it just then is refused by its peers or by the decoder, but it does write logs.

## Draining

**Mirrors.** To commit on one copy while a host restarts would be simplest, and breaks the first promise. To hold commits
meanwhile stops the close for as long as a reboot takes. So a stand-in is started before the host stops, as after a failure, and is told
not to fetch history. History then has one running copy for that while, and a second on the stopped host's disk.

**Reads.** After a switchover the old primary stays on as the mirror, and must not be replaced until its reads end. The copy cannot say
when that is, since a query whose job there is done still fails if that primary is lost. So the leader counts the routes that statements hold.

**Sessions** live in the leader, so they cannot outlast a handover. Ending each as it falls idle, and making newcomers wait, would let one
long query stop everybody for no gain. Instead the leader pauses new transactions for a limited time, and ends sessions only if
the pause reached a quiet moment. It hands over first and ends them after, so that a client that reconnects at once finds the successor.
[upgrading.md](../docs/upgrading.md#what-a-client-can-notice) lists what a client can still notice.

## How it is tested

The cargo feature `next-format` builds a version 2, with a new record in the segment's log, a new call before each prepare, and
2 in its headers and footers. Version 1 can read none of them. The feature does not compile without debug assertions, so no release can have it.
The test builds it into a folder of its own and shares the compiled dependencies. That took about two minutes on a crowded machine (8 processor minutes), and the test itself one.
The feature has since become a switch of debug builds, so that the test compiles nothing: see [one-test-queue.md](one-test-queue.md).

    cargo test --workspace --test cluster upgrade:: -- --nocapture

Under three writers, two readers and three clients with slow transactions, three hosts go forward (killed halfway, and resumed), back and
forward, and the version is raised. Each roll took 12 to 15 s. In four runs no commit failed, the only SQLSTATE was 57P01, and the longest pause
in commits was 0.6 to 0.8 s. A build that was altered to send its new call before the raise fails the test.

One close was run through an upgrade and a raise: four hosts of two segments, a million rows, 40 clients, development builds, and 32 cores
that were shared with other work (a load average near 120). So the waits say little, and the counts are the result.

    bench/workloads/closebench.py load run check --dsn "$DSN" --rows 1000000 --decks 110 --idle-sessions 10    # and `ledgerline upgrade` 3 s into the run

| | |
| --- | --- |
| The upgrade | 16 s of the close's 49 |
| Queries | 11,000: none wrong and none failed |
| Retries | 42, as many as there were working clients, and no statement twice. All 10 idle sessions were ended. |
| The pause before the handover | 0.33 s |
| A query's wait: median, p99, longest | 0.11, 0.64, 1.2 s during the upgrade; 0.15, 0.82, 1.6 s after it |
| Files that any copy backfilled | none |

## What went wrong

- The simulation found that when a host failed during a drain in a cluster of three, some segments never got a mirror,
  because the draining host was barred from taking a copy. It is now the last resort.
- Stand-ins began to copy history when the leader's own host was drained. The new leader sent its first heartbeats
  before its first decision, and one heartbeat was enough to start on the whole list of files. The tests had not seen it; the logs of a first, shorter close did.
  The test that was then added found them starting again when the host took its primary back, just before they were dropped.
- The simulated restart first demanded a commit on one segment within 2 s. Writes come to it at random, 1.25 a second, so that fails one time in twelve
  with nothing wrong. It now demands that no transaction on any segment take over 2 s, for as long as the host is down.

## Not done

- Overlapping write transactions of over 2 s, or one that is left open, hold a drain up for as long as they last.
- Real machines have the steps but no program that takes them, and all this has run only on one machine.
- No test drops an old version from the range, since there is none to drop. That will need old files to be rewritten first.
- Release 0.1 calls itself too old for an earlier folder, whose formats had higher numbers. Later builds know such a folder by the first record of a segment's log, and say so before they start anything.

## How long a pause lasts

**For a switchover**, new writes wait for up to 2 s, at most once in 10 s.
That limit grows to half as long as the command has waited for that switchover, and at most to `--max-write-pause` seconds.
A pause ends when the open writers have, and the next is at least as far off as that one was long.

**For a handover**, new transactions wait for up to 5 s, or half as long as the leader has been draining.
The limit passes 30 s only once a transaction of over 20 s has ended meanwhile,
and is then at most one and a half times the longest of those. A transaction that only waited for the pause to end does not count.

A session is let through a pause if another waits or polls for its advisory lock, since that one's transaction could not end otherwise.
While a lock is polled, a pause is tried even beside an older transaction, at intervals that double.
A client that keeps a cursor open on one connection until it has an answer on another makes each pause that catches it run out.
Other transactions [no longer do](held-off-for-ever.md).
