# Half failures and power cuts

A killed process is the easy failure. These are the others: a link, a slow disk, a disk that fills, and the loss of power.

**Everything here was measured on one machine**, with 4 hosts x 2 segments in network namespaces, under the clients of
`bench/robustness/promises`, at a load average of 150 to 240 on 32 cores. See also `failover-on-separate-machines.md`.

## Power cuts

`sudo bench/robustness/power_cuts.py` gives each host ext4 on a loop device, and shuts that down with no flush of data or journal. A file that
is written just before each cut must come back empty or not at all, which shows that the cut is real.

| Cut (seed 1) | Times | Longest gap: reads | commits |
|---|---|---|---|
| the leader's host | 4 | 6.8 to 7.1 s | 6.9 to 7.3 s |
| one other host | 8 | 4.0 to 4.2 s | 4.3 s |
| two hosts, from when power returns | 4 | 0.3 to 0.4 s | 0.3 to 0.5 s |
| all four, from when power returns; four times again during recovery | 12 | 0.3 to 0.6 s | 0.3 to 0.6 s |

That is 1,608 acknowledged writes and no broken promise; seed 2 had 1,728 and none.
With `fdatasync` made to do nothing (by `LD_PRELOAD`), the check failed at
the first cut of two hosts: a segment had lost commits on both copies, and stayed at 57P03 instead of answering without them.

This loses all that was not flushed. It does not tear a block, or keep a later write and lose an earlier one.

## A cut between two hosts

The leader heard both, so nothing moved, and queries that redistribute failed until the link healed. The options, of which only the
last was built:

- **Relay through a third host.** It keeps all the capacity, but puts routing under every stream's credit and ordering.
- **Learn from queries that fail.** Free when idle, but a wait is first questioned after 2 to 4 s. By then the primary has given up
  its stalled mirror across the cut, which is the only copy that could have taken over.
- **Probe.** One pair of copies tries each pair of hosts twice a second: six calls a round for each process at 48 hosts x 4. The
  cluster's total grows with the square of its hosts, and was not measured beyond that size.

A cut is believed only if both ends report it while the leader hears them steadily. One host then loses its primaries but keeps
its mirrors, so only the segments that had a copy at each end need copying.

`bench/robustness/faults --only 'cut_link standby-plain'`, three cuts both ways and three one way, with probes given 2.25 s (now 2 s): reads
stopped for at most 2.3 s and commits for 2.8 s, and no reader saw an error. Health returned within 14.1 s of the link.

## A disk that is slow but never stuck

We had judged a disk by whether *one* flush took 5 s. But a commit is several flushes in a row. With each flush delayed by `strace`
for 30 s, one run each:

| Slow | Each flush | Commits before | after | Longest COMMIT before | after |
|---|---|---|---|---|---|
| one mirror | 1 s | 208 | 389 | 2.0 s | 3.8 s |
| one mirror | 3 s | 503 | 454 | 3.5 s | 3.5 s |
| a host | 1 s | 65 | 381 | 2.7 s | 3.7 s |
| a host | 3 s | 5 | 359 | 12.0 s | 6.3 s |
| the leader's host | 1 s | 64 | 237 | 2.8 s | 3.6 s |
| the leader's host | 3 s | 8 | 189 | 12.0 s | 7.0 s |

A copy now reports how long its flushes have all been slow, and loses its role after 4 s of that if its partner's are all quick.
Counting slowness as being unfit would have been less code, but on a cluster whose disks are all slow no host could then take a tail.

Still weak: a slow primary can hold a commit for over 5 s, once. A copy without a role does not flush, so the only way to learn that
its disk is better is to try it again, which holds commits each time. And a leader with a slow disk goes on leading.
[A degraded host](degraded-hosts.md) has what was done about these since.

## A full disk

With one host's disk filled by another program, commits stopped for 1.7 to 2.8 s (three runs), writes got 53100 meanwhile, and reads went on.
A coordinator that cannot write exits, which is the quickest way to hand over, and it rejoined by itself when there was room.

But a load that is too large fills *every* disk, and could so stop all three. Data files now leave the last 32 MiB to the logs. On a
shared 400 MiB disk, loads used to succeed until 5 MiB were left; now they fail with 33 MiB left.
