# The promises of 0.5

An independent check of release builds, on 20 cores that other work shared. The load average is given for each run, so the times are not benchmarks.
Each run was made once. **No commit was lost, no answer was wrong, nothing leaked, and no process passed its cap.** The peaks were 159 MiB for a segment and 210 for a coordinator.
[Five runs failed](#what-failed), two of them for bugs that are now mended.
The check was [repeated after the last fixes](#the-repeat), where two more runs failed.

## What was added

The fault rig recomputed every answer that could be reused, and kept no groups. `pairs` ran with reuse off. So no client of either had been given a reused answer.
`pairs`, where features meet on one table, now has repeated reports, batches whose keys repeat, and a table with a domain, an enum, a generated column and a partial key. A publisher numbers its transactions, so that each snapshot,
past moment, restore, follower and dump of the subscribed tables has one right content. An UPDATE from outside, of a subscribed table and of the typed one, was reported within seconds.

## The runs

`faults` ran with `--clusters 1`. *Reuse* is `LEDGERLINE_DEFAULTS`: `on` gives clients the reused answers, `check` recomputes answers and groups, and the rig's default recomputes answers only.
The counts of faults include the steps that each kind of run adds.

| On 29178125b | Seed | Reuse | Faults | Load | Result |
| --- | ---: | --- | ---: | --- | --- |
| `faults --growth --faults 5` | 510101 | | 1 | 64–197 | **Failed** (1) |
| `faults --only 'damage_every_copy\|destroy_both\|outage_with\|full_disks\|depose' --faults 13` | 510102 | `on` | 14 | 64–197 | **Failed** (3) |
| `faults --policies --faults 8` | 510103 | `on` | 9 | 64–178 | Passed |
| `faults --subscription --faults 8` | 510104 | `on` | 9 | 143–193 | Passed, with 8 crashes of the publisher |
| `faults --undo --faults 6` | 510105 | `check` | 7 | 150–172 | Passed |
| `faults --faults 16`, with `force_mirrors` | 510106 | `on` | 17 | 143–235 | Passed |
| `faults --archive --faults 4` | 510107 | `check` | 11 | 144–235 | Passed, with 14 restores |
| `faults --follower --faults 5` | 510108 | `on` | 6 | 143–240 | Passed |
| `lost_writes.py --rows 1000000 --times 400 --round-milliseconds 500 --faults none,kill,pause,cut` | 510109 | | 9 | 88–168 | All 12 tables were right. One write ended before its fault. |
| `faults --close '--rows 2000000 --decks 25 --seed 211 --draw 9511' --full-disks` | 510110 | | 4 | 77–137 | **Failed** (4). All 2,437 distinct answers were right. |
| `faults --maintenance --faults 3 --old-build` 0.4.0 | 510111 | | 12 | 116–193 | Passed |
| `faults --audit --faults 5` | 510112 | `check` | 6 | 116–193 | Passed |
| `faults --features --racks --faults 8` | 510113 | `check` | 9 | 138–190 | **Failed** (5) |
| `pairs --seconds 30 --events` | 510201 | | 0 | 67–159 | Passed |
| `pairs --seconds 240 --ballast 30000 --ending promote` | 510202 | | 61 | 151–192 | Passed, with 6,319 statements |
| `pairs --seconds 200 --ballast 150000 --families 2 --events resize kill restore_table restore --ending rollback` | 510203 | | 65 | 143–240 | **Failed** (2) |
| `pairs --seconds 100 --ballast 500000 --families 1 --events resize` | 510204 | | 0 | 91–109 | Passed |
| `pairs --seconds 60 --ballast 150000 --families 2 --events`, tampered with | 510205 | | 0 | 80–87 | Reported both changes |
| **With the two fixes** | | | | | |
| `faults --growth --faults 5` | 510101 | | 7 | 121–279 | Passed |
| `faults --growth --faults 3` | 510114 | | 5 | 121–279 | Passed |
| `pairs`, as for that seed above, with one costlier report | 510203 | | 57 | 121–279 | Passed |
| **With the later changes to batches, subscriptions, memory and sorts, but not those fixes** | | | | | |
| `faults --subscription --faults 5` | 510115 | `check` | 6 | 135–171 | Passed |
| `faults --policies --faults 8` | 510116 | | 9 | 135–154 | Passed |
| `pairs --seconds 240 --ballast 30000 --events resize kill pause restore_table dump` | 510206 | | 58 | 107–171 | Passed, with 5,962 statements |
| `pairs --seconds 60 --events kill restore_table --old` 0.4.0 | 510207 | | 21 | 100–150 | Passed, with 5,948 statements |

For `pairs`, the faults are those dealt. It skips a kill or a pause while the cluster is not healthy.

Cases were also staged one by one, against PostgreSQL where it has the feature, by a driver that is not in the repository. They covered subscribed tables that are dropped, undropped, restored or detached,
races with a new constraint, label or partial key, kept answers across changes of settings, functions and rights, and batches whose middle statement breaks a domain. Each gave the right result, a refusal or a documented difference.

## What failed

1. **[`rebalance` waited for ever](../bugs/rebalance-waits-for-a-primary-that-has-given-up-history.md)** on disks that were 90% full. It is mended.
2. **[A restore ended with 40001](../bugs/a-restore-ends-when-a-primary-dies-before-its-step-commits.md)** when a primary died. It is mended.
3. **One read succeeded 0.11 s after both copies of a segment had died.** Its rows were whole and right. It can only have been a kept answer, which is refused once the leader has noticed the failure.
   To refuse it sooner, each hit would have to ask every segment. That was not built, and the check is unchanged, so it can fail again under `reuse=on`. The manual now says so.
4. **The close ended before its first fault**, so the leader's host was not lost during it. This close is too short for a release build.
5. **Eight statements took over 40 s while every log's writes hung.** One `strace` then stops every thread at each system call. A query that touches no segment went from 0.04 s to 0.4 s as it attached, before the failover,
   and back as it left. Statements kept ending throughout. So this looks like a starved tracer and not a blocked write, but an idle machine would have to show that.

## What was checked

The numbers are those of [the list](../../docs/promise-list.md). *Fully* means by a record of clients amid faults, on small tables.

| | Promises |
| --- | --- |
| Fully | Durability, snapshots and errors (P1–P4, P6, P12–P20, P22, P23, P27, P36, P39–P41, P55). Reused answers and batches (P267, and P290 for answers). Subscriptions (P292). Types (P291). The leader's loss (P289). The archive as a third copy (P288). Reads from mirrors (P151). Growth and upgrades (P46, P48, P240–P242). Restores, followers and undo (P73, P74, P85, P86, P110, P112, P113). Rights and the audit (P62, P90, P91, P180, P181, P221). |
| Partly | Kept groups (P290) were recomputed amid faults, but reached a client only 27 times, in a run with none. A subscription went on after a promotion, but after a rollback it was allowed to stop (P293). Long writes were right, but the work that they kept was not measured (P294). Hosts were lost on full disks, but no load was run until it was refused (P295). P38 is as above. Only some kinds of fault were dealt (P9, P43, P70–P72). No run came near the caps (P51). |
| Not at all | The shorter outages (P37), stalls and vanished clients (P42, P44, P45), lost flushes (P11), creep (P54), `reuse = off`, sharing, LDAP, internal ports, Iceberg, drivers other than psycopg, TPC-H and TPC-DS, older formats than 0.4.0's, and every promise of scale. |

## The repeat

These ran on the release build of 609644dc8, with fresh seeds, each once. **No commit was lost, no answer was wrong, nothing leaked, and no process passed its cap.**
Amid faults, the peaks were 138 MiB for a segment and 220 for a coordinator. Under `caps.py` they were 204 and 402.

| On 609644dc8 | Seed | Reuse | Faults | Load | Result |
| --- | ---: | --- | ---: | --- | --- |
| `faults --growth --faults 4` | 520101 | | 6 | 126–243 | Passed |
| `faults --only 'damage_every_copy\|destroy_both\|outage_with\|full_disks\|depose' --faults 13` | 520102 | `check` | 10 | 126–243 | **Failed** (6) |
| `faults --policies --faults 8` | 520103 | `on` | 9 | 129–149 | Passed |
| `faults --undo --faults 6` | 520104 | `check` | 7 | 108–140 | Passed |
| `faults --subscription --faults 6` | 520105 | `check` | 7 | 126–243 | Passed, with 10 crashes of the publisher |
| `faults --archive --faults 4` | 520106 | `on` | 11 | 100–140 | Passed, with 14 restores |
| `faults --follower --faults 4` | 520107 | `check` | 5 | 22–91 | Passed |
| `faults --faults 12`, with `force_mirrors` | 520108 | | 13 | 126–243 | Passed |
| `faults --maintenance --faults 3 --old-build` 0.4.0 | 520109 | | 1 | 100–160 | **Failed** (7) |
| `lost_writes.py --rows 1000000 --times 400 --round-milliseconds 500 --faults none,kill,pause,cut` | 520110 | | 9 | 112–243 | All 12 tables were right. |
| `faults --audit --faults 5` | 520111 | `check` | 6 | 108–140 | Passed |
| `pairs --seconds 240 --ballast 150000 --ending promote` | 520201 | | 70 | 126–243 | Passed, with 6,813 statements |
| `pairs --seconds 200 --ballast 150000 --families 2 --events resize kill restore_table restore --ending rollback` | 520202 | | 109 | 69–140 | Passed, with 9,398 statements |
| `upgraded_close.py` from 0.4.0 | | | | 126–243 | Passed. Of 10,000 queries, none was wrong or failed, and 6 were retried. The upgrade and the raise took 14 s. |
| `caps.py --hosts 2 --clients 8`, with 10 hogs that spill and 10 that may be refused | | | | 124–179 | All 20 trials passed. |
| **Added after those failures** | | | | | |
| The run of (6), with a test that damages only a file of its own table | 520102 | `check` | 14 | 22–91 | Passed |
| `faults --maintenance --faults 3`, without the old build | 520113 | | 10 | 10–173 | Passed. Its five drains stopped commits for at most 6.7 s. |

6. **`damage_every_copy` waited in vain for a file to be mended.** The test takes a segment's largest file. It came 2 s after the same fault had dropped its table, whose file there was a little larger than the new one.
   In a separate trial, a dropped table's file moved to `history/` after 2 to 3 s. No copy of the segment logged any damage, and the table was read whole.
   So the test very likely chose that file just before it moved, damaged nothing, and watched an empty path. Its record does not name the file. The run ended there, with three faults undealt.
   The test now chooses among the files of its own table, and a second reader found that as strict.
7. **The first drain gave up after 240 s, while every host still ran 0.4.0.** Its pauses held all clients for up to 30 s of each minute, and importers of snapshots waited through each.
   That is [0.4.0's bug](../bugs/transactions-that-hand-over-to-each-other-hold-off-a-drain.md), so such clients must be stopped before an upgrade. No other check failed.
   The run was not made again, so the repeat dealt no fault to a cluster of both builds.

The repeat left out the close on full disks, `--racks`, and all that the first check did not reach, except the caps.
