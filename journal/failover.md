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
