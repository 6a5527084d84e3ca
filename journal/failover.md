# Failover: everything that is not whole does the same thing

## The problem

With a host dead, some segments have one copy, and 417 GB cannot be copied in a minute. Yet no commit may be acknowledged on
one copy. And a copy may come back current, old, empty or damaged, without knowing which.

## One way to catch up

The design named five mechanisms: a tail that keeps deletes for files it lacks, backfill, comparing an old copy file by file,
joining a tail to an old copy, and a log record that a copy is whole. They collapsed into one when we noticed how small the
*manifest* is: 4 MB for 10,000 files. A copy that is behind takes the whole manifest from any other copy, and then pulls the
files that it lacks from whoever has them. A tail is merely a member that has done the first step. Joining needs no code.

Wholeness needs no log record either. The proposal to promote carries the commit at which the copy said that it lacked
nothing, and applying it checks that against the log. What makes this sound is that a member is a *process*: a disk cannot go
back under a running one.

Files are pulled in every case, also during a load, where the primary only hints. Pushing would save a round trip a megabyte,
and cost a second mechanism with its own flow control. It was not built.

## Keeping statements alive

An epoch changes with either member, but statements are tied to the primary's *tenure*. So a new mirror costs a transaction
one more prepare, and reads nothing. A primary that hands back its role stays on as the mirror and finishes its reads, and
waits for a moment with no open writes. After 30 s without one it settles for losing transactions under 2 s old.

## Telling slow from dead

Heartbeats touch only memory: the log is written by a thread of its own. Silence is not counted while the leader itself was
held up. A mirror's stall is forgiven twice the primary's own slowest recent flush, and a bad disk counts only if the other
member's is good, so a disk that all copies share moves nothing. The limits (3 s for a mirror, 4 s for a primary) come from
the targets of 5 s and 10 s, and were not tuned, except that a stalled mirror gets 2.5 s ([why](checking-the-promises.md)).

**Wrong at first:** we counted only a stuck *log* as a bad disk. With one host on a full tmpfs, its primaries kept their roles
and every load failed with 53100 for the 20 s that we watched, because their small log writes still fitted. Copies now report
free space and failed writes too. In the same experiment loads worked again 8 s after the disk filled, and the roles went
home within 4 s of its being cleared.

Also found by reading, not by a failure: joining a tail to an old copy asked the paused primary first for every file, at 5 s each.

## Measured

The close at 10 million rows, 40 clients and the writer, on 4 hosts x 2 segments of one 32-core machine that was also busy
with other work (load average 83 to 111). Two more clients wrote to and read from every segment every 50 ms. The fault came 4 s
in and lasted 12 s. One run each; every run had 0 wrong and 0 failed, and no segment passed 167 MiB.

| Fault | Longest gap: writes | reads | Errors for those two | The close's retries | Home again after |
|---|---|---|---|---|---|
| none (and no change of membership) | 0.4 s | 0.3 s | 0 | 0 | |
| a host killed | 4.3 s | 4.2 s | 0 | 1 | 2.6 s |
| a host paused | 4.2 s | 4.2 s | 0 | 0 | 2.5 s |
| a mirror paused | 3.4 s | 0.3 s | 0 | 0 | 2.2 s |
| the leader's host killed | 7.3 s | 7.0 s | lost connections | 530 | 2.4 s |

## Checked

`LEDGERLINE_SEEDS=10000 cargo test --release -p ledgerline-protocol -- --nocapture` simulates a minute of overlapping faults
for each seed: 691,710 commits, 5.7 million reads and 781,483 changes of membership in all, and no violation. It passed on
its first run, which says little by itself. The planted bugs say more:

| Planted in the drivers | Seeds of 100 that catch it |
|---|---|
| acknowledge before the mirror | 100 |
| promote a stale copy | 87 |
| skip the epoch check | 32 |
| take "no record yet" for an abort | 10 |

A test that `bench/robustness/faults` has since replaced (f97cf52 removed it) killed, paused, emptied, rolled back and damaged
real processes and folders under checking clients. Faults overlap, so the gaps below are not those of one failure.

| Seed, of 200 faults | Result |
|---|---|
| 2 | 6,075 commits, 348 rollbacks, longest gap between commits 9.8 s, no broken promise |
| 3 | **failed** after 97 faults: no wrong answer, but the cluster never became healthy again |
| 3, after the fix | 5,291 commits, 370 rollbacks, longest gap 11.0 s, no broken promise |

The failure was a returning copy with a damaged file that the members had compacted away in the second before its repair.
It follows no commits, so it never learned that the file was gone, and stayed suspect. It now takes a newer manifest after
any fetch that fails. A seed fixes the faults but not their timing, so the third row alone would prove little; the case has a
test of its own, which fails without the fix. The simulation could not have found it, since its files are never compacted.

## Not measured

- More than three separate machines. See `failover-on-separate-machines.md` and `half-failures-and-power-cuts.md`.
- Backfill of more than a few tens of megabytes a segment, or throughput during it. It is throttled to 100 MiB/s a copy.
- A killed host is waited for as long as a silent one, though a refused connection is better evidence.

## Every message

The numbers are the steps of [the argument](../docs/protocol.md#why-it-is-safe).

| Call | From, to | Says |
|---|---|---|
| `Heartbeat` | leader, every copy | The membership, the end of the chain, the open transactions, the horizon, the cluster version, and whom to probe if the layout has changed. Sent twice a second, and at once when there is news. The reply, a `Report`, says what the copy holds, unless the copy declines (see 10). |
| `RelayHeartbeats` | leader, standby | Deliver these for me, and return the reports. Sent only when the leader is degraded, or cannot serve some segment. |
| `AskWitness` | leader, every host | Which commit have you recorded? If it is this one, replace it with that. Sent twice a second, and at once when a commit waits for it (see 11). |
| `ShareContinuity` | leader, standby | Whether the log has been vouched for. The reply says whether the standby has kept running since it was (see 11). |
| `ExcuseHost` | `declare-lost`, leader | Do not wait for this host to vouch for the log (see 11). |
| `IsCoordinatorStarved` | standby, a silent leader's host | Are the leader's control threads waiting for a processor? |
| `RunJob` | session, primary or mirror | Run this at a stamp: a snapshot, the last commit here before it, and the primary's tenure or the mirror's process (see 12). |
| `MirrorWork` | primary, mirror | Here are the next changes to an open transaction. Fetch their files, and keep them in memory (see 13). |
| `Prepare` | leader, primary | Make these statements of this transaction durable on both members of this epoch. |
| `Mirror` | primary, mirror | Here is the write set. Fetch its files, flush it, and say which process you are. |
| `MirrorPart` | primary, mirror | The same for one part of a write set of over 4 MiB. The mirror flushes the whole when it has the last. |
| `Probe` | a copy, a few on other hosts | Nothing. Silence is reported to the leader. Between them the copies try every pair of hosts; above 256 hosts, only the pairs that mirror each other. |
| `BandwidthProbe` | the same, between hosts that mirror each other | 256 KiB of nothing, every 2 s. How long it takes is reported. Between other hosts, a probe is 10 KiB now and then. |
| `CheckUp` | each coordinator, all three | Once a second: which process are you, how is your disk, what have you applied, and whom can you not dial? |
| `InspectRetiredLogs` | a coordinator that starts, every host | Which logs have coordinators that moved left with you? |
| `Retire`, `InspectPredecessor` | a host, its coordinator that has moved; the new process, every host | Promise nothing more, and say what you have promised. What did my predecessor say? |
| `ReadFile`, `ReadLog` | any copy, any other | Bytes. Every file moves this way, pulled by the copy that lacks it. |

## The detector's rules in full

| It sees | After | It proposes |
|---|---|---|
| another process in a member's place | at once | the whole copy nearest home as primary, or the mirror while transactions are open there; and another as mirror |
| a host whose copies are all silent | 1 s | nothing: reads use the other copies, and those under 2 s old start again there |
| the same | 2 s, or 1 s after an election that its silence caused | other copies in all of its roles |
| a silent primary | 4 s | the same, or no primary if no copy is whole |
| a silent mirror | 3 s | another copy as mirror; if there is none, a new one on the least loaded host, by choice one where it fits |
| commits or statements waiting for a mirror that makes no progress | 2.5 s | the same, and shuns that copy for 10 s, doubling to 10 min |
| that twice in a row, with no commit between | | another primary |
| a disk that is stuck, failing or under 24 MiB free, while the other member's is not | 5 s | the other copy in its role |
| a disk with no room for loads, while the other member's has, and the copy would fit on most hosts | 5 s | the same |
| a disk whose every flush takes 0.5 s or more, while the other member's all take under 0.25 s | 4 s | the same |
| a host with two such copies, while most hosts' disks are quick | 2.5 s | that it is *degraded*: its roles go to other hosts, and a leader there hands over |
| a host whose bandwidth probes are slow on most links, while most other links are quick | 3 to 5 s | the same, unless its network is merely full |
| a copy whose reads, writes, spills or trials are stuck, keep failing, or take over a second each on a disk that is not [busy](../docs/disk.md#busy-is-not-failed), while the other member's disk works | 10 s | the other copy in its role |
| a host with two such copies, while most hosts' disks work | 10 s | that it is degraded |
| a copy that has died or been given up three times, within 45 s of each other | at once | other copies in its role, until it has stayed up half as long again as it last did, from 10 to 45 s |
| the same within an hour of each other | at once | the same for 10 s, in which its statements begin again elsewhere |
| a link that passes small packets and drops large ones, on the word of either end | about 15 s | the same as for a cut |
| a coordinator with such a disk or link, or that keeps dying | the same | nothing: it is *unfit*, so it hands over, ends its sessions and refuses new ones |
| a process that fails every dial to another, while both answer | 8 to 15 s | the same as for a cut; a coordinator that is blamed is unfit |
| a host whose copies are blamed for failed dials to or from two others | the same | that it is degraded, and its coordinator unfit |
| two hosts that it hears, and that say that they cannot reach each other | 2 s | moving the primaries off one of them, by choice one without a coordinator, and another mirror where the two were a pair |
| a host that says that it cannot reach another, all of whose copies answer | 15 s more | the same |
| more than one host (or an eighth of them) lost within 30 s | | promotions, but no new copies until 30 s have passed |
| more than two hosts (or a third of them) lost | | no new copies until some return |
| a home copy that has caught up, and whose trial flushes are quick | 2 s | it as mirror; then a switchover when no transaction would be lost; then dropping the stand-in |
| a host that the log says is draining | at once | a switchover of each primary there; when its reads have finished, a stand-in as mirror, which defers its backfill |
| a segment with no whole copy or no second copy that answers, where a standby hears more | about 10 s | nothing: it hands the leadership to that standby |

**A cluster that runs late is given longer.** The limits on silences, stalls, slow flushes and cuts are set for heartbeats that are at most 0.3 s late.
While three hosts, or an eighth of them, have lately
been later than that, the limits are multiplied by up to 8 (`TimeoutScale`). One event can only double them, and the factor halves every 8 s.
A host that was late and came back is not given up early for a while.
A slow network is given longer only while the leader's own timers are late. A closed port is never given longer.
Coordinators stretch their own limits likewise, by their own lateness and each other's.
A standby stands for election after 2.5 to 3 s, or after 1.65 s if the leader's host process is
silent too. It waits for up to 18 s while that host says that the leader is only starved, and meanwhile does not back the other standby either.
[The journal](slow-or-dead.md) has the measurements.
For `status`, the leader listens to the copies for 1.2 s. Time in which it is itself held up
[does not count](bugs/a-leader-that-is-held-up-calls-live-copies-silent.md), for up to 20 s.

**Work has an age.** Every call on a disk is timed while its thread is blocked in the kernel, so starvation adds nothing.
Each process makes a trial read and write every 4 s,
and every second while its disk is in doubt. A connection that stalls has its link tried with a large packet.
[The journal](progress.md) has the reasons.

**A failed dial is evidence, whatever its cause.** So is a connection that is reset or goes dead.
Each copy and coordinator reports up to 32 such peers, and redials them every 3 s until it can connect.
After a connection has broken, the new one must also carry twice as much as that had, each way: up to 256 KiB, or 1 GiB if another broke in the last two
minutes. The leader leaves out the peers that do not answer it either, and blames the rack or host that the broken links have in common.
Of a single link it blames the copies rather than the coordinator, since that ends no session.
If it takes more than one host or rack, and over 40% of the hosts, to explain the failures, nobody is blamed and `status` is only unhealthy.
So that an idle cluster has evidence too, neighbours try a new connection every 16 to 80 s, and coordinators every 10.
[The journal](failed-dials.md) has the reasons.

**When any mirror would be slow, the leader stops replacing them.** While most links between the other hosts are not quick, a
mirror that still answers and has a working disk is replaced only after 10 s in which it has received nothing.
So is a stand-in for a mirror that lagged, since then the primary's own link is probably full.
Only such a silence of a second mirror is held against the primary. The small files that
commits wait for do not share a connection with loads, backfill or rows.

**Waiting for a switchover.** If writers leave no gap for 5 s, new ones wait for up to 2 s while the others finish, at most once in 10 s.
A command that waits for the switchover keeps sending `AllowWritePause`, and the limit then grows.
While a switchover waits for old snapshots, background sorts rest, for ten minutes at first and twice as long each time.
A drain takes any commit of an earlier term for a sort.

**A leader that is cut off hands over.** It has each standby relay its heartbeats, and counts from the reports how many segments
each coordinator could not read, and how many it could not write. It hands over when a standby's count is strictly smaller three times
in a row. So nothing moves when the copies are really down, or once the best coordinator leads.

**Mirrors that are not read.** The leader passes over a mirror that is silent, not whole, suspect or shunned, that has a stuck disk, or whose host is degraded
or has had its primaries moved because of a cut.
It also passes over one whose host is draining, or while either member is away from home.

**A new home.**
A copy without a role fetches only what precedes its epoch. So before a home replaces a whole mirror, the leader begins an epoch with the same members, and
repeats that until the home catches up within 5 s, or eight times.

**Damage on both copies.** If both copies of a file are damaged in different blocks, each takes the other's sound blocks.
A third copy is kept while it has a block that the members lack.
