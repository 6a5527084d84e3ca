# The close while hosts fail

These are runs of the release build of 93be5bca, on one AMD EPYC machine of 32 cores and 125 GiB. Other work shared it, so the times are not benchmarks.
Each run was made once. No answer was wrong or short, and no process that was measured passed its cap.
Reading the code led to [two bugs of run-time filters](#what-was-found), which need no fault.

## `faults --close`

```sh
python bench/robustness/faults --close '--rows 40000000 --decks 4'
```

It passed in 4 minutes: 8 faults, 0 problems, and no fault missed its moment. The close had 0 wrong and 0 failed of 398 distinct answers, with 4 retries.
The peaks were 189 MiB for a segment, 144 for a coordinator and 32 for a host process.

| Fault | Seconds without a read | Limit | Without a commit | Limit | From its end to health |
| --- | ---: | ---: | ---: | ---: | ---: |
| A host is killed | 0.7 | 1.5 | 2.5 | 3 | 3.3 |
| paused | 1.1 | 1.5 | 2.6 | 3 | 3.6 |
| cut off | 1.1 | 1.5 | 2.6 | 3 | 47.4 |
| A mirror is paused | 0.9 | 5 | 3.6 | 5 | 3.8 |
| slow | 0.8 | 5 | 3.0 | 5 | 11.1 |
| The leader's host is killed | 1.7 | 4 | 3.3 | 4 | 3.6 |
| paused | 1.9 | 4 | 3.2 | 4 | 3.8 |
| cut off | 2.1 | 4 | 3.3 | 4 | 4.2 |

The 47.4 s are within the check's 180, and were not looked into.

## 48 hosts of 4 segments

Every copy was a process with a cap of 256 MiB. Forty clients drew queries at random, beside the close's writer and auditor, and retried what may be retried.
One more client counted a small table five times a second, to time outages. Another ran queries of the events under `EXPLAIN (ANALYZE, RULES)`.
Every answer was compared with DuckDB's. The page cache was limited by `Disk` and `Cage` of `bench/harness/disk.py`. The driver is not in the repository.
A victim stayed down for at least 12 s.

| | The close | The close, with too little cache | 32 other queries |
| --- | --- | --- | --- |
| Events; the primaries' bytes | 300 million; 5.6 GB | 100 million; 1.7 GB | 100 million; 1.7 GB |
| Page cache | 1.4 GB | 284 MB | No limit, but the segments kept the budgets of the run before |
| Disk | A loop device in memory, at 2,000 MB/s | 500 MB/s | No limit |
| Seconds; GB read from it | 225; 135 | 199; 99 | 481; 74 |
| Answers, all right | 1,538 | 166 | 2,110 |
| The writer's transactions; audits, all right | 22; 171 | 6; 131 | 29; 217 |
| Statements that failed for good | 0 | 0 | 0 |
| Explained queries with `shared_scans`; with `scan_eviction` | 6 of 14; 13 | 0 of 2; 0 | 27 of 173; 159 |
| Peak MiB: a segment, a coordinator, a host process | 138, 149, 31 | 110, 138, 30 | 143, 154, 30 |
| Seconds without a read: a host is killed | 3.7 | 1.1 | 4.7 |
| a host is paused | 3.6 | 1.4 | |
| the leader's is killed | 2.1 | 2.0 | |
| the leader's is paused | | | 3.0 |
| both hosts of a segment are killed, and started again | 13.1 | | 24.9 |

In the first, the median waits were 0.6 s for a short query, 4.7 s for a medium one and 18 s for a heavy one. The longest was 131 s.
The writer's transactions took 3 to 16 s, but 33 s across the first kill and 20 s across the loss of both copies. The load average was over 600.

The second was a wrong guess at the size. A process's budget of cache is never under 4 MiB, and each primary had 1.5 MB, which is probably why no scan was seen to evict or share.
Only 11 queries ended in 70 s. The files were then read into the cache from outside, to let the run end. To see shared scans on 192 segments, give them over 800 MB.

The third had outer, anti and range joins, windows and percentiles over the hot shipper, set operations and long results.
Its sessions drew from `round_milliseconds = 20`, `force_checkpoints`, `force_cold_scans`, `force_mirrors` and `force_spill`. Its driver was short of processor time, which lengthens its gaps.

## Staged cases

**Shared scans beside writes.** A table of 6 million rows on 4 segments had a third of its size as cache. A writer deleted, updated and inserted, beside VACUUM and VACUUM FULL, and a model gave the answers for each of its commits.
Readers used different columns, a row policy, old snapshots and slow cursors, and some forced checkpoints or mirrors. One kept cancelling its scan.
Hosts were killed, paused and had their copies deleted, and one or both processes of a segment were killed.

| Table | Faults | Commits | Answers, all right | Cancels | Explained queries with `shared_scans` | A segment's peak MiB |
| --- | ---: | ---: | ---: | ---: | --- | ---: |
| Plain | 15 | 74 | 1,089 | 222 | 246 of 293 | 176 |
| Eight partitions | 12 | 63 | 1,523 | 136 | 330 of 350 | 116 |

Shared scans pass only the page cache between them, so no reader depends on another's snapshot, columns or life.

**A fault just after a handover.** One primary was stopped for 95% of the time until its part of a scan of 18 million rows was handed over, which took under 5 s.
That needed `round_milliseconds = 100`: the query was estimated at 85 ms, so by default it had no checkpoint, though it then ran for 31 to 54 s.

| Then | Outcome |
| --- | --- |
| Nothing | Right |
| The host that took the scan is killed, or paused | Right |
| The host that gave it up is killed | Right |
| Both are killed | 57P03, naming the segment |

**Both copies lost in the middle of a result.** A SELECT, a COPY TO and a cursor, each sorted and not, had begun to return 3 million rows. Both hosts of a segment were killed, or paused. All twelve got 57P03 in 2 s.

**Fast paths against `disabled_rules = 'all'`.** Random joins, groupings, windows and set operations ran over 800,000 skewed rows with 17 kinds of key, whose last rows bring extreme values.
All agreed: 371 on 18 segments, and 1,659 on 3 segments of 128 MiB.

## What was found

A join's run-time filter is taken beneath groupings and windows, and to both sides of outer and anti joins. But a scan rests a filter that lets most rows through.
An unwanted key then keeps some of its rows, or loses only its matches. The join drops the false rows that come of this, but expressions beneath it have been computed for them.
Release 8069c2e0 has both of these too.

- [A policy or a security barrier leaks hidden values](../../crates/cli/tests/bugs/rights/a-run-time-filter-lets-hidden-rows-past-a-policy-with-not-exists.py) in the error of a reader's cast.
- A query fails with 22012 though no group's divisor is zero. Its test is `a-run-time-filter-makes-half-groups-that-divide-by-zero.sql`.

## Not tried

- Cut or slow links among the 48 hosts, which were on loopback.
- A segment with more than 30 MB of the close. So these runs at 48 hosts put little pressure on the caps.
- A real kill that is aimed just after a stage has been copied.
- Damage to a spill file. Eight zero bytes pass its checksum as an empty block, and `SpillPages` takes that for an empty page.
