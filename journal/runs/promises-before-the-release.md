# The promises before the release

An independent test of the release build of a464069d, on one machine of 32 cores that other work shared. The load average was 150 to 830, so the times are not benchmarks.
Every node was a process of its own, and each run was made once. **No commit was lost, no answer was wrong, and no process passed its cap.** Three runs [failed on time](#what-did-not-pass).

## The checks in the repository

Each of these is `python bench/robustness/faults --clusters 1` with the options shown. The counts of faults include the steps that each kind of run adds.

| Options | Seed | Faults | Result |
| --- | ---: | ---: | --- |
| `--features --faults 22` | 771306 | 23 | Passed |
| `--growth --faults 5` | 771301 | 7 | Passed |
| `--archive --faults 7` | 771303 | 14 | Passed, with 14 restores |
| `--follower --faults 6` | 771304 | 7 | Passed, with 89 snapshots |
| `--undo --faults 6` | 771305 | 7 | Passed, with 48 reads of the past |
| `--policies --faults 6` | 771308 | 7 | Passed |
| `--audit --faults 6` | 771309 | 7 | Passed |
| `--maintenance --faults 4 --old-build` 0.3.0 | 771302 | 10 | **Failed**: a drain gave up |
| `--maintenance --faults 4` | 771315 | 11 | **Failed**: a drain held clients for 42 s |
| `--close '--rows 8000000 --decks 5 --seed 174 --draw 9174'` | 771312 | 8 | **Failed** on its times. All 498 distinct answers were right. |

`bench/robustness/pairs --seed 771307 --seconds 180 --ending promote` passed, with 4,899 statements, 1,928 commits and 32 kills, pauses and damaged files.
`bench/robustness/failing_bucket.py` passed, with 246 failed requests.

The close's `--seed` must be under 292. A larger one overflows an `integer` in its `data.sql`.

## The close on 48 hosts of 4 segments

`faults --close` always has four hosts. So this used `ledgerline up --hosts 48 --segments-per-host 4`, which is 435 processes, and `close_amid_faults.py` with 40 clients, 260 idle sessions, the writer and the auditor.
One more client counted a small table each second, with the printed DSN. A victim was away for at least 15 s. No link was cut, and the data fitted in the page cache.

| | `--rows 10000000 --seed 171 --draw 9317 --decks 3`, four times | `--rows 30000000 --seed 172 --draw 9318 --decks 25`, twice |
| --- | --- | --- |
| Answers, all DuckDB's | 1,200 | 5,000 |
| The writer's transactions; audits, all right | 10; 38 | 15; 189 |
| Failed for good; retried | 0; 43 | 0; 43 |
| Faults | A host and the leader's host, each killed and paused | The same, and one more kill |
| Peak MiB: a segment, a coordinator, a host process | 78, 221, 38 | 91, 216, 39 |

In the second, the longest gaps between counts were 3.3 and 2.7 s for a killed host, 2.0 s for a paused one, and 4.4 s for the killed leader's.
The counting client's session was on the paused leader, and waited 51 s, until the kernel killed that. The close ended before that fault did. In the first, each run of the close was so short that it did so every time.

## Other clients

These drivers are not in the repository.

**Writers with a model.** Six writers each kept a model of their rows in ten shared tables: hashed, replicated, random, partitioned, and with cascades in both directions between hashed and replicated ones.
They used COPY, MERGE, ON CONFLICT, savepoints and contended counters, and two were feeds that overlap. Beside them ran FILE_LOG loads, VACUUM, clones, and readers of the present and the past.
Each read and restore had to equal the models at one point of one order of commits, within the bounds of real time.

| Seed | Operations | Faults | Commits | Reads | Restores | Longest wait |
| ---: | --- | --- | ---: | ---: | ---: | ---: |
| 771310 | 2 hosts added, 1 retired, 2 drains, 1 move | 9: kill, power, empty disk, pause, cut, lossy link, hung disk, archive | 961 | 772 | 6 | 24 s |
| 771311 | 3 added, 2 retired, 1 drain, 1 move | 13: kill, kill of every host, pause, cut, lossy link, hung disk, archive | 1,171 | 1,003 | 6 | 16 s |
| 771316 | None | 4: the leader's host or a plain one lost 12 to 30% of its packets for 80 s | 1,141 | 974 | 2 | 30 s |

All agreed. The first run's only alarm was a 23505 for a MERGE under REPEATABLE READ, which [is expected](../../docs/locks.md#who-waits), and the driver then excused it.
One `rebalance` in that run had not ended in 100 s, amid four faults. A later one did.

| Check | Result |
| --- | --- |
| Both copies of a segment down, once after growth: 5,526 random queries and 1,375 writes | Each gave 57P03, or what it had given with all up. No served write to a hashed table would have changed the lost segment. |
| Eight sessions whose transactions stayed open while 33 copies were killed, emptied or moved (seed 771314) | 74 commits and no 40001. All 1,545 statements gave PostgreSQL's results. |
| 29 series of DDL, writes, clones and restores on tables whose move was paused: replicated ones in growing and shrinking, and hashed ones in growing | No difference from tables that were made afterwards, then or once the move had ended |
| 51 single checks of limits, SQL, loads, rights, dumps, the past and the archive, some after the leader's death | All held |

## What did not pass

- **A drain of the leader's host gave up after 240 s**, while that host still ran 0.3.0. Four pauses of 30 s ran out. The clients that export a snapshot keep their transaction open until another connection has imported it,
  and the pause holds that one back. This is [a known bug](../bugs/transactions-that-hand-over-to-each-other-hold-off-a-drain.md), which so needs no writer.
- **A drain of this build paused all clients for 42 s**, and they give up after 40. The drain took 146 s. Transactions of over 20 s had ended meanwhile, which [allows such a pause](../../docs/upgrading.md#what-a-client-can-notice).
  Some of those had themselves waited through an earlier pause. Whether that wait was counted was not settled. A client that hands over, with queries of a second, did not make the pauses grow past 30 s.
- **The close missed its times in six of eight faults.** Reads stopped for up to 3.6 s and commits for up to 6.1 s, where the aims are 1.5 to 5 s. The load average was over 300. It was not run on an idle machine.

## Not checked

Data larger than the page cache, 2,000 sessions, more than 48 hosts, the rates of loads and of the scrub, the loss of unflushed writes, clients that vanish, fair shares, LDAP, the internal ports,
TPC-H and TPC-DS, data folders of 0.1, the end of an upgrade from 0.3.0, and drivers other than psycopg and `pg_dump`.

## Again, on the code of 0.4.0

These ran once each on a test build of 0e49458a, at a load of 70 to 190. The release differs from that only in one more refusal of UNDROP below version 5.
**Nothing was lost, doubled or wrong. One run failed, for `status`.**

| Check | Seed | Faults | Result |
| --- | ---: | ---: | --- |
| `faults --faults 40 --clusters 2` | 885101 | 41 | **Failed**: `healthy` was true while a host could open no connection |
| `faults --only 'fail_new_connections leader dials readers' --faults 6`, to repeat that | 885107 | 7 | It did not show |
| `faults --archive --faults 10` | 885102 | 17 | Passed |
| `faults --growth --faults 4` | 885103 | 6 | Passed |
| `faults --policies --faults 8` | 885104 | 9 | Passed |
| `faults --undo --faults 8` | 885105 | 9 | Passed |
| `faults --maintenance --faults 4 --old-build` 0.3.0 | 885106 | 13 | Passed |
| `mixed_builds.py` and `upgraded_close.py` from 0.3.0 | | | Passed |

In the failure, the former leader's host could not dial, and there were only readers. It lost its roles, `status` became unhealthy, and every client was served. Then `status` said healthy again while the fault lasted. The cause was not found.

An independent test of upgrades also made a cluster and an archive with 0.3.0, of every kind of object. It rolled that forward, back and forward under load and faults, raised and grew it, and restored moments of each stage. Its driver is not in the repository.
The rows were equal throughout. Its comparison of dumps failed, since a partition now comes after its table. With their entries sorted, it passed on the release build.

`faults --soak 60 --seed 884100` passed on a release build of 74738884, which lacks the last few fixes. It had 112 faults, and nothing crept.
