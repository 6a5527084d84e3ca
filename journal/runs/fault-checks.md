# Fault checks, by commit

[docs/promises.md](../../docs/promises.md) describes the checks.

## The last results

A seed repeats a run only at that run's commit, since each new fault changes the deal.

### f4c10c37

These were run by the author of the changes, at this commit or a few before it, with unoptimised coordinators on a machine at a load of 100 to 180. None was repeated. **Nothing was lost, doubled or wrong, but `--growth` failed.**

| `faults` | Seed | Faults | Worst seconds without reads, and commits | Outcome |
| --- | ---: | ---: | ---: | --- |
| `--close '--rows 2000000 --decks 25' --full-disks` | 1 | 4 | 1.8, 3.1 | passed: whole within 6.5 s of each return, and none of 2,437 answers wrong or failed |
| `--maintenance --faults 2`, which had failed | 248310 | 9 | 2.6, 3.3 | passed |
| `--maintenance --faults 3` | 7103 | 10 | 3.2, 4.8 | passed |
| `--only 'depose_amid\|outage_with_un'` | 7101 | 6 | 2.0, 3.5 | passed |
| `--only 'damage_every_copy\|destroy_both_copies\|damage_the_last'` | 7104 | 8 | 4.7, 4.5 | passed |
| `--growth --faults 2`, the first on full disks | 7102 | 4 | 4.8, 4.9 | **failed**: twice a `FETCH 300` passed the client's 40 s |

That is the open failure of P42 again, by all signs: the cursor that calls a sequence function for each row. In that minute other clients' medians were 1 to 15 s.
Each `setval` is a round trip to the leader, even for a sequence that nobody else can see. A batch's calls [now share their round trips](../sequences.md#setval-of-a-new-sequence).

**Error codes.** Ten clients ran 33 kinds of statement while the host of the leader, of a standby and of neither was killed, paused, and given EIO for its file system calls.
One of those always named a missing snapshot, and got 42704. Beside that and 3,542 successes there were 61 of 40001, 9 lost connections, and one 55000, which led to [a bug that lost rows](../bugs/a-directory-that-gives-an-io-error-is-left-out-of-a-load.md).
One disk that was wholly full for 2 or 12 s failed none of 4,179 small writes, and the longest took 3.2 s.

**The runbook** was followed, by a model that had not written it, for full disks, a bad block with an archive and without, and a lost segment with and without a rollback. Each ended well. These were mended:

| Stumble | Now |
| --- | --- |
| With a block bad on both copies, `status` named only the one that was read. The runbook then said to do nothing, until the scrub came by. | The reader has the other copy verify its file. |
| The hint of XX001 spoke only of processes that are down, and the runbook did not say where a file goes back. | Both say. |
| `up` waited two minutes for a destroyed segment, and gave no reason. | It names `rollback` after about 15 s. |
| The query for the disks' room gave two rows for a host, and right after VACUUM showed less room than before. | It groups, and the page says to wait. |

`rollback` counts the commits that it would lose, and does not name their tables, which the log does not know.

### d92c1cb6

This is the first build in which transactions outlast the leader, the archive is a third copy, and answers are reused. A review that had written none of it ran one cluster for each row, on new seeds, and repeated none.
The first run shared a starved machine, at a load of 75 to 350. Those of `--features` and `--maintenance` shared twelve cores, three at a time. **Nothing was lost, doubled or wrong, but `--maintenance` failed.**

| Build | `faults` | Seed | Faults | Worst seconds without reads, and commits | Outcome |
| --- | --- | ---: | ---: | ---: | --- |
| Release | `--only 'leader\|damage_every_copy\|destroy_both_copies'` | 249550 | 11 | 16.9, 21.9 | passed; no segment was destroyed in this deal |
| Release | `--features`, with only kills, pauses and cuts of hosts, and crashes in commits | 613907 | 7 | 1.9, 3.3 | passed |
| Release | `--maintenance --faults 2` | 248310 | 1 | 28.7, 30.4 | **failed**: the first drain gave up after 240 s |
| Release, from before all that (6f4e579b) | The same | 248310 | 9 | 15.4, 16.4 | passed |
| Release | `--only 'destroy_both_copies\|damage_every_copy a bad block in'` | 385116 | 4 | 0.6, 0.3 | passed |
| With the review's fixes, and unoptimised coordinators | `--features`, with only the loss of the leader's host | 770421 | 4 | 2.0, 3.4 | passed |

**The failed drain was the system's fault, and has [since been mended](../held-off-for-ever.md).** In each of its seven pauses, a client held an exported snapshot and waited for an import that the pause held back.
No exporter was waiting for 20% of the time between pauses, so seven misses in a row have a chance of one in five. In the earlier build that share was 28%, and three of its pauses ran out in the same way.
So the one pass does not show that the earlier build is better. The failed run never came to its moves and faults.
Letting in the clients that began to wait after the last open transaction fell idle would probably end such a pause. That was not built.

**The test suite's own runs** at this commit failed in two places.

- `a_former_leader_gives_back_its_memory` kept 11 MiB, where 8 are allowed. Kept answers are found only in their own term, but stayed. They are now freed when a term begins.
  With unoptimised coordinators the scenario passed all three times that it was run, since it starts higher. It ended at 34 MiB before the fix, 26 after it, and 23 with `reuse=off`.
- `promises plant` missed the rollback that it plants at the leader's loss. The planted line copied the start of a session that had connected during an earlier fault, and so may have been forwarded.
  The plant now has a session of its own, and the check is unchanged. That excuse covers real sessions too, so the record proves less of inheritance than its length suggests.

**New promises**, and what was staged once for each:

| Promise | Staged | Outcome |
| --- | --- | --- |
| Transactions and locks outlast the leader (P40, P289) | 17 open transactions and a COPY through a kill and through a drain: 36,000 locked rows, REPEATABLE READ, keys, foreign keys and batches | Held. In the drain, the COPY met the client's own time limit, since the host's primary waited for these writers. |
| A drain fails no statement (P46) | Six drains beside loops in open transactions | **Broken** in four, for `setval` or ALTER SEQUENCE. Mended; none in six more. |
| A destroyed segment comes back from the archive (P288) | The runbook, with two hosts emptied, a second database, partitions, a clone, indexes, open writers and a cursor | Held, in 3 s. The past and UNDROP gave 72000, and its open writers 40001. |
| Otherwise a rollback is offered (P288) | Two destroyed segments, of which the archive had one whole | **Broken**: it was refused for ever. Mended. |
| A reused answer is the snapshot's (P290) | Every run above computes each again | Held. Kept groups were off. |
| A leaderless console names the silent hosts | The test suite | **Broken** when the log-in gave up first. Mended. |
| A statement that stops writers gets 40001 (P164), Iceberg (P287), batches of writes (P267), locales (P24) | | Not checked under faults |

### 4cbdbc3d

This is the candidate for release 0.3.0. An independent review ran incremental, optimised builds of it and of three earlier commits. Each run had one cluster and a new seed, and none was repeated.
The candidate's runs were confined to eight cores, which the soak shared with one other run at a time, on a machine at a load of up to 150.
**On the candidate nothing was lost, doubled or wrong, and no process passed its cap, but three runs failed (1 to 3). One file of history was lost at e0413840, and that is mended.**

*Racers* are 15 writers of six hot rows. In *retiring beside a lost host*, one host is killed and emptied before `retire`, and a third as it returns. Neither is in the repository.

| Commit | `faults` | Seed | Faults | Worst seconds without reads, and commits | Outcome |
| --- | --- | ---: | ---: | ---: | --- |
| 4cbdbc3d | `--soak 60` | 745600 | 112 | 14.1, 12.5 | **failed** (1) |
| | `--undo --only 'damaged\|empty\|lose_disk'` | 664131 | 13 | 2.0, 3.2 | passed |
| | `--features --cold-scans` | 511556 | 11 | 12.7, 7.4 | passed |
| | `--growth` | 762396 | 6 | 2.3, 2.9 | **failed** (2) |
| | `--archive` | 882335 | 9 | 3.1, 3.7 | passed |
| | `--racks --features --only 'lose_rack\|stay_down'` | 696498 | 6 | 3.1, 7.7 | passed |
| | `--features --only 'die_in_a_move'` | 717808 | 3 | 3.6, 4.9 | passed |
| | `--follower` | 195901 | 6 | 3.0, 3.4 | passed |
| | `--policies` | 142328 | 7 | 1.9, 3.5 | passed |
| | `--audit` | 216684 | 7 | 2.0, 4.0 | passed |
| | `--paged --grid-width 3` | 423072 | 7 | 3.8, 3.6 | passed |
| | `--features`, with racers, and only kills, pauses, cuts and moves | 891946 | 7 | 1.9, 3.7 | passed |
| | `--archive`, retiring beside a lost host | 428653 | 5 | 1.9, 2.7 | passed |
| | `--undo` | 832496 | 9 | 1.9, 2.4 | passed |
| | No option | 906958 | 9 | 20.8, 20.8 | passed |
| aa06b611 | `--growth` | 420636 | 5 | 1.8, 3.0 | passed |
| | `--undo --only 'damaged\|empty\|lose_disk'` | 170710 | 15 | 2.8, 3.1 | passed |
| | `--features --cold-scans`, with racers, and only kills, pauses, cuts and moves | 844705 | 8 | 3.1, 3.0 | passed |
| aca1b99d | `--features --cold-scans` | 210613 | 9 | 2.1, 3.2 | **failed** (6) |
| | `--audit` | 123527 | 7 | 0.6, 1.3 | passed |
| e0413840 | `--archive`, retiring beside a lost host | 891668 | 5 | 0.7, 2.3 | passed |
| | `--features --cold-scans`, with racers, and only kills, pauses, cuts and moves | 927540 | 8 | 2.7, 3.0 | **failed** (5) |
| | `--growth` | 794420 | 7 | 2.1, 3.2 | passed |
| | `--racks --features --only 'lose_rack\|stay_down\|in_backfill\|lose_disk'` | 440961 | 8 | 2.4, 7.8 | passed |
| | `--features --only 'die_in_a_move'` | 397972 | 7 | 4.7, 5.9 | passed |
| | `--undo --only 'damaged\|empty\|lose_disk'` | 516713 | 9 | 1.8, 3.1 | **failed** (4) |

| Other runs | Commits | Outcome |
| --- | --- | --- |
| `--stalls`, one scenario at a time | 4cbdbc3d | 12 passed, and **one failed** (3) |
| `mixed_builds.py` from 7e1e6aaf | 4cbdbc3d, aca1b99d | passed |
| `power_cuts.py --cuts 8 --seed 891583`; `failing_bucket.py`; `caps.py --generated 20 --clients 10 --seed 375855` | 4cbdbc3d | passed |
| 15 writers of overlapping ranges for a minute, with advisory and table locks, savepoints and timeouts | e0413840, aa06b611 | The sums were exact, and no statement that succeeded took over 1.1 s. |

`--close` and `--segments-per-host 9` were not run, for lack of time.

1. **The soak's processor time crept**, from 45 s to 58 for the same queries, where 56 is allowed (P54). It was 37 to 45 until minute 10, 82 at minute 12, and 52 to 65 from minute 18 on, with no trend, and through restarts.
   One step would fit the machine's other work. But a new cluster on the same cores took 44 s just afterwards, so that is not shown, and this is open.
   Memory, descriptors, threads, files and disk did not creep, and none of 164,000 queries, 944 posts and 248 loads was wrong or failed. Eight posts and audits took 104 to 120 s, which is about as long as coordinators were kept frozen.
2. **Two transactions whose cursors call `setval` for hundreds of rows passed 40 s** (P42), though each had made its own sequence. This is the sixth failure of [da112d48](#da112d48) again, and is open.
3. **A former leader kept 11 MiB**, where 8 are allowed (P54). `a_former_leader_gives_back_its_memory`, with seed 302560, went from 22 MiB to 33. It was [mended later](../bugs/a-coordinator-that-keeps-the-lead-keeps-its-memory.md). `scripts/test` runs this scenario too.
4. **[History kept a link to a damaged file](../bugs/history-keeps-a-link-to-a-damaged-file.md)** while `healthy` was true (P6, P71, P85). 5ec8912e mends that.
5. **A fault of the check.** A procedure drew transaction number zero, so its committed rows had the amount that marks undone ones. The numbers now begin at one.
6. **A fault of the check.** It timed an idle exporter while its importer waited for a frozen coordinator, and cut it off. The exporter's read and its COMMIT are now timed apart, which a second review found as strict.

Two other fault tests had changed. `racks::a_retirement_ends_although_the_new_home_of_a_copy_has_died` is stricter, since it allows no drain.
The soak no longer counts the logbook as creep, which no right program could have passed. So it would miss a leak within the logbook, and no longer hides one elsewhere.

### da112d48

This was the first candidate for release 0.3.0, but for two small fixes: of a statement whose primary is deposed (48951198), and of a range join's ties (d78cce04). An independent review ran release builds of it and of three earlier commits, at a load of 50 to 400.
Each run had one cluster and a new seed, and none was repeated. **No row of a live table was lost, doubled or wrong, and no process passed its cap. One file of history was lost, at feba0023, and that is mended.**

*All clients* means those of `--features`, `--undo`, `--policies` and `--audit` at once, with an archive that is then restored. That combination is not in the repository. *Racers* are 15 writers of six hot rows, where `--features` has three.

| Commit | `faults` | Seed | Faults | Worst seconds without reads, and commits | Outcome |
| --- | --- | ---: | ---: | ---: | --- |
| da112d48 | `--undo`, with only damaged and emptied disks | 413633 | 11 | 1.9, 3.0 | passed |
| | `--features` | 279505 | 8 | 1.2, 3.4 | passed |
| | `--archive`, with ten restores | 810582 | 9 | 2.1, 3.0 | passed |
| | `--policies` | 839315 | 7 | 1.3, 3.2 | passed |
| | `--audit` | 715520 | 7 | 1.8, 3.1 | passed |
| | `--racks --features --only 'lose_rack\|stay_down'` | 534635 | 6 | 1.7, 6.1 | passed |
| | `--growth` | 436933 | 5 | 1.2, 2.3 | passed |
| | `--follower` | 590653 | 6 | 5.0, 3.3 | passed |
| | `--growth`, all clients | 767459 | 5 | 1.2, 2.3 | passed, at a load of 100 |
| feba0023 | `--soak 60` | 534489 | 116 | 11.3, 12.6 | **failed** (1) |
| | `--undo` | 535488 | 11 | 4.4, 4.3 | **failed** (2) |
| | `--archive` | 679685 | 13 | 2.2, 3.8 | passed |
| | `--follower` | 207737 | 9 | 4.4, 10.4 | passed |
| | `--growth` | 733821 | 7 | 3.3, 3.8 | passed |
| 0743f936 | `--cold-scans`, all clients and racers | 445324 | 6 | 3.3, 4.1 | **failed** (3, 4) |
| | `--growth`, all clients | 646544 | 3 | 3.3, 3.7 | **failed** (5, 6) |
| | `--audit` | 639733 | 11 | 3.0, 3.8 | passed |
| | `--features`, mostly with damage and double failures | 790688 | 11 | 5.2, 4.4 | passed |
| 124d661f | `--cold-scans`, all clients and racers | 955466 | 15 | 5.5, 6.3 | **failed** (4) |
| | `--growth`, all clients | 105296 | 1 | 1.3, 1.8 | **failed** (5) |
| | `--growth` | 476894 | 12 | 3.1, 4.6 | **failed** (6) |
| | `--growth` | 143560 | 9 | 1.7, 2.5 | passed |
| | `--features` | 633346 | | | no verdict: its disks were deleted by mistake |
| | `--features` | 358818 | 23 | 11.7, 11.2 | passed |
| | `--follower` | 964407 | 10 | 2.3, 3.2 | passed |
| | `--undo` | 558721 | 15 | 2.8, 3.3 | passed |
| | `--archive` | 461064 | 13 | 2.9, 3.3 | passed |
| | `--policies` | 753918 | 13 | 3.7, 4.4 | passed |
| | `--audit` | 457511 | 13 | 2.4, 4.4 | passed |
| | `--racks --features`, with lost hosts and racks | 898702 | 15 | 2.8, 6.3 | passed |
| | `--paged --grid-width 3` | 919056 | 11 | 8.3, 3.3 | passed |
| | `--stalls every_link` | 916506 | | | passed |

Ten faults of `--growth` missed their moment, and struck while the watched table was not moving.

| Other runs | Commits | Outcome |
| --- | --- | --- |
| `power_cuts.py`, with 14 cuts and 8 | 124d661f, da112d48 | passed |
| `failing_bucket.py`, 246 failed requests | The same | passed. It replaces [the scene that failed](#7d264f49), and fails on release 0.2.2 for the same cause. |
| `caps.py --generated 20 --clients 10` | The same | passed |
| `caps.py --clients 8` | 124d661f | **one of 72 trials failed** (7). The peaks were 233 MiB and 836. |
| A primary down for 40 s while its mirror is half rebuilt | 0743f936 | `57P03` throughout, and then every row, in the archive too |
| The records of [separate machines](separate-machines.md), on 48 to 1,000 hosts | 124d661f to feba0023 | Nothing was lost or wrong. **Both runs of lost racks failed** their limit of 15 s once, with 15.3 and 18.2. |

1. **The soak counts the logbook as creep.** The files rose from 273 to 608, and the disk from 372 MiB to 520. Nothing else crept, and none of 236,000 queries, 1,359 posts and 258 loads was wrong or failed.
   Near the end, the logbook had 465 files of 220 MiB, which is within its limits. The rest had 260 of 358 MiB, where everything had 251 of 332 MiB after two minutes. The rig is not mended, so no soak of this release has passed.
2. **History was lost while `healthy` was true** (P6, P71, P85). A host came back with a chunk's index and one of its data files damaged. The scrub passed over the chunk, whose index was then fetched again, and the damaged file was linked into it unchecked.
   The next pass came 30 s later, just after the other copy's disk had been emptied. d5f501f9 checks every file before it calls a chunk whole. A staged reproduction lost a named snapshot before it, and does not since.
3. **A fault of the rig.** `fail_new_connections` took a host without roles to have been found out, though writers had kept its roles away since the last fault. So it wanted `healthy` to be false after 6 s, where the cluster took 22. It now waits for both, within the same 60 s.
4. **A statement that changes several hot rows starves** (P42). It waited for over 40 s while some 65 others committed. By the code, it gives up its rows to end each cycle, and goes to the back of every queue. It now locks the table after four such tries and not 32, but the second run still had waits of 40 s. This is open.
5. **`rebalance` passed 240 s.** At first, writers that overlapped kept two primaries from going home, which `--max-write-pause` has mended. In the second run, tables were still moving. Commits then took 0.4 s at a load of 335, and the clients had added 91 tables, which is the likely cause.
6. **A cursor that calls `setval` for hundreds of rows passed 40 s.** Each call waited for a quorum, even on the transaction's own sequence. It no longer does, but at a load of 335 a row still took 27 ms, and one cursor timed out.
7. **A neighbour's prepared statement got `53200`** beside sessions full of savepoints (P52). By the code, a newcomer may keep nothing once unaccounted memory fills the coordinator's last eighth. Twenty more trials each of 0743f936 and release 0.2.2 did not show it. This is open.

The tests that had changed most since release 0.2.2 were read for weakening, and none had to be restored. The lists of excused differences had become shorter.

- Some statements were dropped from 17 mended reproductions. Nearly all pin PostgreSQL's exact draws, or an error that is not needed, which [the rules of volatile calls](../../docs/volatile-calls.md) do not promise. Two about SELECT INTO are in `sql/as_written.rs`.
- `time_order.rs` no longer wants blocks to be put together within 8 MiB, since compression now comes first. `long_inserts.rs` checks the stored order only of an INSERT with RETURNING. Both tests are newer than that release.

### 7d264f49

This is the code of release 0.2.2. An independent review ran the recorded clients and the staged scenes once on a release build of it, with seed 172931: 36,748 commits, 5,064 reads of everything and 58 faults, besides 8 power cuts and 11 faults of `faults --features`.
**No row of a table was lost, doubled or wrong.** The longest time without a read was 17.3 s, and without a commit 10.0 s. Each record was doctored in 23 ways, and each was caught.

**One scene failed.** Its bucket publishes an export's file and then answers 400, so the export gives 58030 although the file is there. Two reviews judged that the scene's fault, since [a store's outright refusal is believed](../bugs/a-refused-export-of-one-object-is-said-to-be-in-doubt.md). It was [replaced later](#da112d48).

The open bugs of the [README](../../README.md#known-issues) still break P20, P24, P29, P30, P32, P36, P37, P42, P43, P46, P52 and P57. On an upgraded cluster they break P47 too, and until `raise-version` P3, P17, P18, P25 and P33.
Every other promise held as it did [at be577a22](#be577a22), whose column in [the list](promises-by-commit.md) is the last. A replayed handshake and passwords across a failover were not checked.

The authors made these runs. 880297f2 lacks the last small fixes of routines, exports, cancels and a standby's probes.

| Run | Commit | Outcome |
| --- | --- | --- |
| `faults --faults 20 --clusters 4 --seed 150101`, with only blocked result ports, lost coordinators, hung load folders and logs, and second failures | 880297f2 | **failed** twice: [a cancel waited for a leader](../bugs/a-cancel-request-waits-for-a-leader.md), and [a tracer slowed the cluster](../bugs/a-tracer-slowed-the-whole-cluster-in-a-test-of-a-hung-load-folder.md) |
| The same, 24 faults, after both were mended | 7d264f49 | passed |
| `crowd.py` | 7d264f49 | passed |
| `faults --soak 25 --seed 770302`, 56 faults | 0.2.1 with [the fix of the descriptors](../bugs/resting-copies-move-between-two-counts-of-descriptors.md), and those of loads and definitions | passed |
| `starvation.py --rows 1000000 --decks 1`, with `--hogs 6` and with `--hogs 16` | 880297f2 | passed: no change of members, election or unhealthy look. [Earlier runs](../bugs/status-gives-up-on-a-starved-leader.md) failed |
| `faults --features --faults 24 --clusters 4 --seed 581908 --only 'bad_disk .* failing'`, which once failed on a truthful 58030 | 880297f2 | passed |
| `mixed_builds.py` from release 0.1, from 220bd883 and from release 0.2.1 | 880297f2 | passed |
| The close on 48 hosts of 4 segments, with 50 million events, losing a host and then the leader's | 880297f2 | 2,400 queries, none wrong or failed. The longest took 11 s, and 42 tries were repeated |
| Both suites of `regress.py` | 880297f2 | passed: 136,546 statements, and no difference that is not listed |
| `limits.py` | 880297f2 | five cases passed. `files` and `other_files` were stopped for lack of time, with no fault so far |
| The SQL fuzzer, on new seeds | release 0.2.1 | over 460,000 statements agreed, and [one lost an array's order](../bugs/an-array-beside-a-computed-limit-of-one-row-loses-its-order.md), which is mended. Three of its five runs were spoilt by a full disk |
| The same | 880297f2 | 201,046 statements agreed, and none differed. No one build has run a million |

### be577a22

This lacks two small fixes of release 0.2.2, and has [one that was undone](../bugs/a-constant-key-of-a-rollup-is-null-inside-other-expressions.md). An independent review ran a release build once under each of these, at a load of 110 to 470. **No row of a table was lost, doubled or wrong.**

| Run | Faults | Worst seconds without reads, and commits | Outcome |
| --- | ---: | ---: | --- |
| The recorded clients and staged scenes, seed 171911: 21,064 commits and 3,593 reads of everything | 58 | 14.8, 9.9 | **failed**: [four alarms](promises-by-commit.md). A VACUUM of 82 s and a load of 75 s are not fully explained |
| `power_cuts.py --cuts 8 --seed 171911` | 8 | 2.1, 3.0 | passed |
| `faults --features --faults 12 --clusters 2 --seed 172021` | 14 | 7.1, 7.1 | passed |
| `faults --paged --grid-width 3 --faults 12 --clusters 2 --seed 172131` | 14 | 14.0, 18.5 | passed |
| `faults --stalls . --seed 172241` | 13 scenarios | | passed |

The same check of release 0.2.1, with 49,380 commits and 96 faults, found two breaches, both with buckets. [One](../bugs/export-of-one-object-fails-yet-replaces-it.md) and [the other](../bugs/a-buckets-failure-is-taken-for-a-damaged-parquet-file.md) are mended.

### f85a985a

This is the code of release 0.2.1. The one later change to a source file renames a unit test's call. An independent review ran a release build once under each of these, side by side, at a load of 170 to 360.
**No row was lost, doubled or wrong, and no new breach was found.** The open bugs of the [README](../../README.md#known-issues) still break P24, P30, P36, P37, P42, P43, P46, P52 and P61.
On an upgraded cluster they break P47 too, and until `raise-version` P3, P17, P18, P25 and P33. [The list](promises-by-commit.md) has each promise's result.

| Run | Faults | Worst seconds without reads, and commits | Outcome |
| --- | ---: | ---: | --- |
| 34 recorded clients that are not in the repository, seed 140411: 15,308 commits and 2,449 reads of everything | 38 | 12.1, 11.4 | passed. Each record was also doctored in 15 ways, and each was caught |
| 17 staged scenes, among them restores, unreadable logs and changes of the layout | | 1.9, 3.2 for a host that was killed or paused | passed |
| `power_cuts.py --cuts 8 --seed 140411` | 8 | | passed |
| `faults --features --faults 10 --clusters 1 --seed 140411`, with only cuts, slow links, bad disks and repeated crashes | 11 | 5.0, 6.1 | passed |
| `faults --features --faults 16 --clusters 2 --seed 140521` | 18 | 3.3, 9.2 | passed |
| `faults --paged --grid-width 3 --faults 14 --clusters 2 --seed 140631` | 16 | 13.3, 12.2 | passed |
| `faults --stalls . --seed 140741` | 13 scenarios | | passed |

After three storms of overlapping faults, health took 40 to 45 s. The one that was traced was the wait of a process that keeps dying, which also explains the slow healing at c3e1fb95.
Buckets, Parquet, `setval` and a replayed handshake were not checked.

The same check of release 0.2, with 45,897 commits and 98 faults, found two breaches. [One](../bugs/moved-coordinator-takes-the-second-copy-of-the-last-commits.md) is mended,
and [the other](../bugs/a-death-in-the-middle-of-a-coordinators-move-stops-the-cluster.md) is open.

The authors made these runs. The close on 48 hosts with a lost host, `limits.py`, and the upgrades under load from release 0.1 and 220bd883 were not repeated.

| Run | Commit | Outcome |
| --- | --- | --- |
| `faults --soak 60 --seed 770302`, 124 faults | release 0.2 | passed |
| `faults --soak 25 --seed 770302`, 56 faults | f85a985a | **failed**: nothing was wrong or lost, but one resting copy went [from 18 descriptors to 38](../bugs/resting-copies-move-between-two-counts-of-descriptors.md). The cause has since been mended |
| `crowd.py`, `attack.py --statements 3000`, and both suites of `regress.py` | f85a985a | passed |
| `racing_ddl.py --seed 93001 --rounds 20`, and `mixed_builds.py` from release 0.2 | f85a985a | passed |
| The SQL fuzzer, on new seeds | release 0.2 | 623,964 statements agreed, and [two lost an array's order](../bugs/an-array-beside-a-with-query-of-one-row-loses-its-order.md). [Three texts](../bugs/a-mistaken-type-gets-another-error.md) got another error. All are mended |
| The same | 31bf8a2a and 0712ddd9 | 241,030 statements agreed, and none differed. No one build has run a million |
| `starvation.py --cores 2 --hogs 6 --rows 1000000 --decks 1`, twice | 0712ddd9 | **failed**: in each run one look at `status` said unhealthy. There was no election, change of members or wrong answer |
| `faults --stalls .` in a development build, at a load of 300 | 0712ddd9 | **failed**: `go_forward` [committed too little to test anything](../bugs/a-slow-tracer-left-a-fault-test-too-few-commits.md) |

### c3e1fb95

This is the code of release 0.2, but for [one fix of the planner's estimates](../bugs/a-standby-plans-without-a-segment-that-has-just-come-up.md), a9f58026. An independent review ran a release build once under each of these, side by side. **No row was lost, doubled or wrong, and no breach was found.**
The open bugs of the [README](../../README.md#known-issues) still break P24, P30, P36, P37, P42, P43, P46, P47 and P52. What was staged at 7830c48b was not staged again.

| Run | Faults | Worst seconds without reads, and commits | Outcome |
| --- | ---: | ---: | --- |
| The 27 clients of [the check before](#7830c48b), seed 61047: 16,411 commits and 3,909 reads of everything | 24 | 4.4, 4.2 | passed |
| `faults --features --faults 20 --clusters 4 --seed 61100` | 24 | 3.2, 10.0 | passed |
| `faults --paged --grid-width 3 --faults 16 --clusters 4 --seed 61200` | 20 | 10.8, 3.3 | passed |
| `faults --stalls . --seed 61300` | 13 scenarios | | passed |

One emptied host took 47 s to be healthy again, and the cause was not looked for. The same four runs passed on 7d67e16c, one fix earlier, with 83 faults.

The longer runs were made by the authors, on the commits just before it, at a load of 30 to 170. Three of them failed, and each led to a fix. The hour's soak [passed later](#f85a985a).

| Run | Commit | Outcome |
| --- | --- | --- |
| `faults --soak 60 --seed 770302`, 144 faults | 7830c48b | **failed**: nothing was wrong or crept, but 136 queries [could not spill for lack of inodes](../bugs/a-disk-without-free-inodes-fails-queries-that-spill.md) |
| `faults --soak 3 --seed 770302 --only 'no inodes\|pause_process'`, 16 faults | 485ea488 | passed |
| `power_cuts.py --cuts 8`, 33 runs | 7830c48b | **two failed**, since [sessions were ended](../bugs/a-coordinator-that-keeps-dying-takes-clients-and-then-ends-them.md). No row was lost. One more had failed earlier, and left no record |
| The same, on the seeds that had failed and five more | 801e110e | passed |
| `racing_ddl.py --seed 90215` | 801e110e | **failed**: [a dump did not restore](../bugs/dump-has-a-comment-on-a-dropped-column-of-a-partition.md). It passed on 77a95114, as did 40 other rounds on bb3a38c2 |
| `limits.py`, all seven cases | 7830c48b | passed. With 172,000 files, a new disk took up to 320 s to fill |
| `faults --clusters 3`: `--features --faults 48 --seed 902112`, `--paged --grid-width 3 --faults 36 --seed 902113`, `--stalls . --seed 902114` | 801e110e | passed: 90 faults and 13 scenarios |
| `mixed_builds.py` from release 0.1, and from 220bd883 | 801e110e | passed |
| Both suites of `regress.py` | 77a95114 | passed |
| The close on 48 hosts of 4 segments, with 50 million events, losing a host and then the leader's | 485ea488 | 2,400 queries, none wrong or failed. The longest took 19 s, and 42 tries were repeated. Two earlier starts met no fault: a seed overflowed an `integer` in `data.sql`, and a smaller close ended too soon |

### 7830c48b

A release build, checked by an independent review, on a machine at a load of 30 to 130. Each run was made once. [The list](promises-by-commit.md) has each promise's result.
**No row was lost, doubled or wrong, and no new breach was found.** The open bugs of the [README](../../README.md#known-issues) still break P24, P30, P36, P37, P42, P43, P46, P47 and P52. Their reproductions were not run here.

| `faults --clusters 3` | Faults | Worst seconds without reads, and commits | Outcome |
| --- | ---: | ---: | --- |
| `--features --faults 48 --seed 730519` | 51 | 13.9, 10.9 | passed |
| `--paged --grid-width 3 --faults 36 --seed 184467` | 39 | 15.2, 10.9 | passed |
| `--stalls . --seed 526093`, at a load of 85 to 130 | 13 scenarios | | passed |

The other clients are not in the repository. There were 27 of them, on four hosts of two segments on loopback. They met kills and pauses of primaries, mirrors, coordinators and hosts, emptied disks, drains, and kills of everything.

| Seed | Faults, and of those drains | Acknowledged commits | Reads of everything | Worst seconds without reads, and commits | Breaches |
| --- | ---: | ---: | ---: | ---: | ---: |
| 11 | 4, 1 | 2,612 | 641 | 2.9, 3.0 | 0 |
| 40961 | 24, 4 | 13,234 | 2,943 | 4.6, 4.4 | 0 |
| 77213 | 31, 4 | 12,832 | 3,007 | 4.6, 4.3 | 0 |

- **The requests behind the known bugs:** racing upserts and MERGE, functions that lock, advisory locks, sorted inserts into a serial column, `nextval` and `random()` in WITH and LATERAL queries, cancelled cursors, writes and exports,
  rejects up to the limit, `FILE_LOG`, grants, and old and imported snapshots. Of 832,800 values that were drawn, none came twice.
- **Each read** named the transactions that it saw, and its sums had to be exactly theirs. So had those of nine dumps, which were taken during the runs and restored into new clusters.
- **The check can fail.** Each record was doctored in 13 ways, such as a lost commit, a stale read and a skipped row, and each was caught. No bug was planted in the program.
- **Staged once:** rights, renames and errors against PostgreSQL 15, refusals, time-outs, a load of 430 MB, a spill, a damaged block, both copies down, a lone copy, and `declare-lost`. All were as promised.

One `undrain` took 32 s, during which the restarted coordinator forwarded its clients to the leader. Nothing failed or waited meanwhile, and the cause was not established.
The largest segment process reached 188 MiB, in the staged queries, and the largest coordinator 179. This review dropped no unflushed write, changed no layout, and ran no upgrade or soak, nor anything on separate machines.

### a27b09bb

A debug build, since the release build did not compile, checked by someone who wrote none of the code, on a machine at a load of 30 to 420. [The list](promises-by-commit.md) has each promise's result.
**No row was lost, doubled or wrong. Three smaller breaches were found, two of them new since 220bd883.** The three of d8f58d1c are gone, by their reproductions and under load. These three have since been fixed.

- **[Full links make well-estimated queries start again](../bugs/full-links-make-well-estimated-queries-start-again.md)** (P43). That failed one of two runs of `faults --stalls`.
- **[A moved home fails a statement that calls `setval`](../bugs/a-moved-home-fails-a-statement-that-calls-setval.md)** (P45), with `40001`.
- **[A load with an error log stalls when a segment is added](../bugs/a-load-with-an-error-log-stalls-when-a-segment-is-added.md)** (P48), for 60 s, and then fails. 220bd883 does so too.

| `faults` | Faults | Worst seconds without reads, and commits | Outcome |
| --- | ---: | ---: | --- |
| `--features --paged --grid-width 3 --faults 8 --clusters 1 --seed 41876`, which failed at d8f58d1c | 9 | 12.9, 6.7 | passed |
| `--features --faults 24 --clusters 2 --seed 592031` | 26, of which one missed its moment | 3.0, 5.9 | passed |
| `--features --faults 20 --clusters 2 --seed 8613` | 22 | 15.2, 13.7 | passed |
| `--paged --grid-width 3 --faults 10 --clusters 1 --seed 270815` | 11 | 17.6, 6.1 | **failed**: two readers gave up after 40 s |
| `--paged --grid-width 3 --faults 10 --clusters 1 --seed 8614` | 11, of which one missed its moment | 11.0, 9.7 | **failed**: one reader did |

Those readers began before the first fault, when other reads of the paged table took 20 to 34 s on the starved machine. That is the likely cause: seed 270815 was run once more, on a release build of e73a5a57 at about half the load, and passed, with outages of at most 3.6 s. `--paged` has no effect beside `--features`, here or in the runs below.
In the run of `--stalls` that failed, `go_forward` also committed too little to test anything. `mixed_builds.py` from 220bd883 passed.

The other clients are not in the repository. They made 27,303 commits through 90 faults and operations: kills, pauses, cuts, lost, full and hung disks, frozen coordinators, elections on slow disks, drains, added hosts, moved homes,
bursts of blows, and wide commits with a paused mirror. Each run ended with only the mirrors' files. With flushes of up to 2 s on every coordinator, the loss of the leader stopped commits for at most 39 s.

- **The requests behind the known bugs:** racing upserts and MERGE, functions that lock, sorted inserts into a serial column, cancelled cursors and exports, rejects, `FILE_LOG`, grants, old snapshots, and advisory locks around inserts, `setval` and exports.
  Dumps were restored into PostgreSQL, and were whole.
- **Exact numerics** of up to 400 places, as amounts, keys, index entries and partition keys, were held against a model, and eleven queries in seven modes against PostgreSQL.
- **Over seven million values** were drawn, also by statements that were run again. None came twice, and a lone drawer skipped none under one leader.
- **Crowds of 60 misjudged queries**, on segments of 96 MiB, read, streamed, drew and wrote each row once, though over a thousand began again.
- **Staged:** two hosts were added in the middle of a COPY, cursors and transactions with DDL. All 83 outcomes were PostgreSQL's.

Some alarms were the check's own mistakes. All readers of one run sat on the paused host. PostgreSQL lacks the index method of a dump, and checks a key sooner. A product of two literals may have only 38 digits.
Tampering with the tables and a sequence did raise alarms. The largest segment process reached 232 MiB with `--paged` (113 in that release build), and otherwise 96; the largest coordinator 174.
No unflushed write was dropped, and nothing ran on separate machines, on 36 segments, from release 0.1 or as a soak. The bugs that were in `crates/cli/tests/bugs/open.txt` already were not run.

### d8f58d1c

A debug build, checked by someone who wrote none of the code, on a machine at a load of 40 to 880. No run was repeated with the same seed. [The list](promises-by-commit.md) has each promise's result.
**No row was lost, doubled or wrong. Three breaches of availability were found, and 220bd883 has all three.**

- **[A polled advisory lock holds off a drain of the leader's host](../bugs/a-polled-advisory-lock-holds-off-a-drain.md)** (P42, P46). It had not ended after 150 s, and its pauses stopped reads for up to 30 s.
- **[Adding a host fails queries of old tables](../bugs/adding-a-host-fails-queries-of-old-tables.md)** (P48), with `57P03` for 0.8 s, where deploy.md says that they wait.
- **[Writers keep a recovered cluster from being healthy](../bugs/writers-keep-a-recovered-cluster-from-being-healthy.md)** (P6). That failed one run of the table below, and one of the other clients.

| `faults --features` | Faults | Worst seconds without reads, and commits | Outcome |
| --- | ---: | ---: | --- |
| `--faults 30 --clusters 2 --seed 718244` | 32, of which one missed its moment | 13.9, 11.5 | passed |
| `--faults 12 --clusters 1 --seed 41875` | 13 | 3.3, 4.4 | passed |
| `--paged --grid-width 3 --faults 24 --clusters 2 --seed 463907` | 26 | 11.9, 11.7 | passed |
| `--paged --grid-width 3 --faults 8 --clusters 1 --seed 41876` | 7 | 12.5, 6.2 | **failed**: not healthy 120 s after a link had dropped large packets |

All 13 scenarios of `faults --stalls` passed. So did `mixed_builds.py` from 220bd883, `attack.py --secure --seconds 100 --seed 60417`, and 14 generated hogs of `caps.py`.

The other clients are not in the repository. They made 29,371 commits through 204 faults and operations: kills, pauses, cuts, lost, old, full, failing and hung disks, frozen coordinators, drains, bursts of blows,
added hosts, and moved homes and coordinators. In 38, power was cut and unflushed writes were lost; 29 of those hit every host.

- **The requests behind the known bugs**, through 51 of them: 3,486 racing upserts, 2,211 calls of a function that locks, 330 loads with rejects, 347 exports, and 427 cursors with 16 cancelled fetches. Each row was found once,
  and all 22 restored dumps were whole. Sorted inserts, grants, advisory locks and old snapshots ran beside them.
- **More clients**, through 52: CLUSTER and indexes beside a modelled writer, loads at their reject limit, MERGE, swapped partitions, and 347,960 values drawn beside `setval` and ALTER SEQUENCE.
  They checked 1,412 answers in up to nine modes, against PostgreSQL or, for unrounded rates, against the first run.
- **Random transactions**, through 101: savepoints, cancels, cursors, functions, DDL, temporary tables and pipelines. All 106,821 outcomes were PostgreSQL's. One run had 36 segments, and two were upgraded from 220bd883 amid faults.
- **Staged:** a write without a mirror, backups, damaged logs, `declare-lost`, a retired host, vanished clients, squatters, rights and secrets.

Some alarms were the check's own mistakes. A draw that follows ALTER SEQUENCE is given again if that transaction rolls back, as in PostgreSQL. A REPEATABLE READ writer's `40001` beside a rewrite was blamed on a drain.
One run was stopped because it called a function that runs queries for each row, which is refused. One lost its own session when it moved that session's coordinator. In one, a drain waited 200 s for writers that always overlapped,
as deploy.md says that it does; later runs gave drains a gap, and gave one too after 20 s without health. The staged scrub at first damaged no data file, and one expected SQLSTATE was not PostgreSQL's.

In the fault runs the largest segment process reached 194 MiB, and the largest coordinator 124; under attack, a coordinator reached 342. Nothing ran on separate machines, on 48 hosts, beside the close, from release 0.1 or as a soak.
The bugs that were in `crates/cli/tests/bugs/open.txt` already were not run.

### 26eee475

A debug build, checked by someone who wrote none of the code, on a machine at a load of 40 to 120. Each run was made once. [The list](promises-by-commit.md) has each promise's result, and says which were not checked.
**No row was lost, doubled or wrong. Two breaches of availability were found, and 220bd883 has both.**

- **[A contended advisory lock holds off a drain of the leader's host](../bugs/a-contended-advisory-lock-holds-off-a-drain-and-stops-every-client.md)** (P42, P46). With two jobs taking turns, it had not ended after 480 s, and its last pause stopped reads for 68 s.
- **[A wide commit on a slow link drives away every new mirror](../bugs/a-wide-commit-on-a-slow-link-drives-away-every-new-mirror.md)** (P40, P43). After one mirror was paused, the COMMIT got `57P03`, and other commits waited up to 20 s.

| `faults --clusters 2` | Faults | Worst seconds without reads, and commits | Outcome |
| --- | ---: | ---: | --- |
| `--faults 20 --seed 377051` | 22 | 13.6, 4.1 | passed |
| `--features --faults 20 --seed 640913` | 22 | 5.0, 3.3 | passed |
| `--paged --grid-width 3 --faults 14 --seed 209483` | 16, of which one missed its moment | 11.4, 4.8 | passed |
| `--faults 14 --seed 815629`, only useless disks, dropped large packets and crash loops | 16 | 11.2, 13.9 | passed |
| `--features --faults 14 --seed 556207`, only those, with writers | 16 | 11.8, 10.9 | passed |
| `--features --grid-width 3 --faults 24 --seed 930157`, only lost or damaged disks, relays and several failures at once | 26, of which one missed its moment | 5.5, 5.7 | passed |

`bench/robustness/mixed_builds.py` from 220bd883 passed too. The other clients are not in the repository.

- **The requests behind the known bugs:** racing upserts, key locks in opposite orders, functions that lock, sorted inserts into a serial column, cancelled cursors and exports, rejects, `FILE_LOG`, grants, dumps,
  advisory locks, and old snapshots beside large updates. They made 11,476 commits through 49 faults and operations: kills, pauses, cuts, lost, full and hung disks, frozen coordinators, drains, moved homes and bursts of ten blows.
  All 29 restored dumps were whole. A session on a frozen coordinator waited 45 s. One run ended at its first drain, which met the first breach; in the next, all but one of the advisory jobs rested during drains.
  The first run's check took seven `40001` for failures of a drain or of a healthy cluster. In each, two writers had taken one key, as [keys.md](../../docs/keys.md) allows.
- **Commits in parts:** 24 of 240 files of 1,000 columns, 22 of them with a fault at COMMIT, were each kept whole or not at all. Twice the primary's host was killed after new mirrors had taken commits on a slow link, and none was lost.
- **Spill files taken away:** of seven loads and 39 held cursors on disks of 200 MB, three loads and three cursors got `53100`, and the rest were whole.
- **Endless functions** in 45 sessions on four cores: a login, a read and a write together took at most 0.6 s, and 3.4 s across a failover.

The largest segment process reached 115 MiB, and the largest coordinator 175. Nothing ran on separate machines, on 36 segments, beside the close or as a soak, and no unflushed write was dropped.
The bugs that were in `crates/cli/tests/bugs/open.txt` already were not run.

### 8db1d7b9

A release build, checked by a second person who wrote none of the code, on a machine at a load of up to 125. Each run was made once.
**No row was lost, doubled or wrong, and on one build no breach was seen. A rolling upgrade from 220bd883 still fails some statements.**

| `faults --features` | Faults | Worst seconds without reads, and commits | Outcome |
| --- | ---: | ---: | --- |
| `--faults 60 --clusters 3 --seed 902417` | 63, of which one missed its moment | 6.7, 10.2 | passed |
| `--faults 24 --clusters 4 --seed 581908 --only 'bad_disk .* failing'` | 28 | 3.4, 4.6 | passed |
| `--paged --grid-width 3 --faults 24 --clusters 3 --seed 730551` | 27 | 5.1, 6.2 | passed |

The other clients of the check below ran on new seeds. They made 36,014 commits through 26 single faults and drains, 10 rounds of three faults at once, and two upgrades from 220bd883,
each followed by two kills. Commits stopped for at most 12.2 s, and ten restored dumps were whole. One run also drew 715,335 values beside ALTER SEQUENCE, none twice, renamed a table
with an error log, and went on in transactions after 276 COPY rows, parameters and PL/pgSQL values had been refused for their size. In these runs and the table's, the largest segment process
reached 90 MiB, and the largest coordinator 188. The 29 reproductions that were mended, added or changed since ef4004e6, and are not listed as open, showed no bug.

**Broken in that build, while builds were mixed (P46, P47, P55).** The first is [mended since](../bugs/catalogs-diverge-in-a-rolling-upgrade.md).

- `var_samp` and `stddev` of a `bigint` fail with `XX001`, so `bench/robustness/mixed_builds.py` still fails.
- Four transactions that attached a table with its own column order got `55000` at COMMIT, and were rolled back. That refusal is deliberate. The coordinators' catalogs agreed afterwards, in both runs that compared them.
- Twelve dumps beside DROP TABLE failed as they do on 220bd883. None did so once the upgrade had ended.

What the check below left unchecked was not checked here either, except by those 29 reproductions. Those in `crates/cli/tests/bugs/open.txt` were not run.

### ef4004e6

A release build, checked by someone who wrote none of the code, on a machine at a load of 65 to 100. **On one build, no row was lost, doubled or wrong.
A rolling upgrade from 220bd883 broke promises, and so did a dump beside DROP TABLE.**

| `faults` | Faults | Writes that ended as asked | Worst seconds without reads, and commits | Outcome |
| --- | ---: | ---: | ---: | --- |
| `--features --faults 60 --clusters 3 --seed 902417` | 63 | 30,439 | 6.2, 11.5 | failed (1) |
| `--features --faults 24 --clusters 4 --seed 581908 --only 'bad_disk .* failing'` | 28 | 11,798 | 3.1, 5.1 | failed (1); no `XX000` or `58030` |
| `--paged --grid-width 3 --faults 18 --clusters 3 --seed 902418` | 21 | 6,075 | 5.4, 10.9 | failed (2) |
| The same, with its staging mended | 21 | 4,583 | 8.6, 8.6 | passed |

1. Seven transactions that had exported files got `08007` before COMMIT, as [external-data.md](../../docs/external-data.md) now says that they do. Their other work was rolled back.
   The check now judges the error that such a `08007` names, and finds no breach in the same records.
2. Two clusters never paged. The archive no longer came to enough files, on 220bd883 either. It is now made by 150 inserts.

Other clients, which are not in the repository, made the requests behind the known bugs: racing upserts and MERGE, functions that lock or write, sorted inserts into a serial column,
cancelled cursors and exports, seven COPY streams from one loader, rejects, dumps, grants, concurrent DDL, and old snapshots beside large updates. They made 23,141 commits through
13 single faults and drains, 12 rounds of three faults at once, and an upgrade from 220bd883 followed by two kills. The faults were kills, pauses, hung disks and restarts of everything.
Each row was there once, also in six restored dumps. In all runs the largest segment process reached 124 MiB, and the largest coordinator 172.

| | Promises |
| --- | --- |
| **Broken** | P47: DDL through a new leader is applied without its new fields by a 220bd883 standby, which still differs after the upgrade, so one INSERT stores other values on each coordinator. P46, P55: while builds are mixed, `stddev` of a `bigint` and some ON CONFLICT DO NOTHING fail with `XX001`. `bench/robustness/mixed_builds.py` shows the first, and `stddev`. |
| | P30: `pg_dump` fails if a table with a serial column is dropped meanwhile, as on 220bd883 (`promise/dump-fails-if-a-table-with-a-serial-column*`). P51: `crash/deeply-nested-parquet*`. |
| No breach seen | P1 to P3, P6, P12 to P20, P22, P23, P27, P28, P31, P34 to P36, P38, P39, P41 to P43, P50, P62 |
| No breach seen, in a part | P4 (tables; see 1), P10 (background compaction), P11 (kills), P26 (relays), P56 (no panic or `XX000`), P58 (cancels), P65 (passwords in logs) |
| Not checked | P5, P7 to P9, P21, P24, P25, P29, P32, P33, P37, P40, P44, P45, P48, P49, P52 to P54, P57, P59 to P61, P63, P64, P66 |

Since that commit, the dump and the Parquet schema have been mended, and [such DDL is refused](../bugs/catalogs-diverge-in-a-rolling-upgrade.md) while builds are mixed. The `XX001` remains.

"No breach seen" speaks only of these runs. The reproductions in `crates/cli/tests/bugs/open.txt` break some of those promises, and all but one were not run here.

### 41bfe11d

These are from a release build of **41bfe11d**, checked by someone who wrote none of the code. The clusters ran in namespaces, on 8 cores of a machine that was busy with other work.
**Nothing was lost, doubled or wrong. One promise was broken: a failing disk can give an error that is not the contract's.**

| 41bfe11d | Seed 264413 | With `--features`, seed 581907 | `--close`, 10 million rows |
| --- | ---: | ---: | ---: |
| Faults; those that missed their moment | 103; 0 | 103; 1 | 8; 0 |
| Acknowledged commits; those whose answer was lost | 11,006; 101 | 27,043; 251 | 1,741; 7 |
| Reads of everything; large results | 6,019; 750 | 9,391; 656 | 807; 136 |
| Worst seconds without reads, and without commits | 4.7, 6.6 | 4.9, 7.4 | 1.8, 3.4 |
| The largest segment process, MiB | 76 | 84 | 113 |
| Breaches | 0 | 1 | 0 |

Of those commits, 18,730 were the second set's. It also drew 304,620 values from a sequence, lost 1,059 races for a key, and imported 758 snapshots.
The close had no wrong or failed answer. In it, the loss of a host stopped reads for at most 1.1 s and commits for 2.5 s, and that of the leader's for 1.8 s and 3.3 s. All thirteen scenarios of `--stalls` passed.

**The breach: `XX000`, "task ... was cancelled".** A segment or a coordinator exits when a flush fails, and a statement that it is serving just then can get this, where a write should get `40001` and a read should go on unseen.
It met one COMMIT above, which was rolled back. `--features --faults 24 --clusters 4 --seed 581908 --only 'bad_disk .* failing'` then showed it three times more: to a COMMIT, a COPY and a read.

`91d2b0bd` mends it: a cancelled task now gives `40001`. The same command then gave no `XX000`, but it still fails, for the `58030` below. On `2a55b7a4`, the 103 faults of seed 581907 broke no promise.

In both runs of that command, one export also got `58030`, since the fault fails a host's flushes in the load folder too. That error tells the truth, but the contract does not list it, so the check counted it. The command [has passed since](#7d264f49).

Nothing ran on separate machines, nor with `--paged`, on 36 segments or as a soak. A build from shortly before had met 274 faults with `--features`, 60 of them with `--grid-width 3`, and broken no promise.

## Earlier results

**On eaae187 no promise was broken**, on six VMs of 8 cores.

| eaae187 | On separate machines | In namespaces, seed 731905 | The same, with `--grid-width 3 --paged` |
| --- | ---: | ---: | ---: |
| Faults; those that missed their moment | 44 | 112; 1 | 65; 1 |
| Transactions that ended as asked; those whose answer was lost | 12,147; 63 | 15,453; 128 | 9,726; 96 |
| Worst seconds without reads, and without commits | 11.9, 14.8 | 8.8, 10.8 | 12.4, 29.0 |

- The 29 s were in `second_failure_in_backfill`, where every link is slowed to 12 Mbit/s.
- On separate machines, four clusters met the same 11 faults: eight partitions, and three losses of power that dropped unflushed writes. The stalls that 2ae11d2 showed there were gone.
- That check had first found [writes that got `40001` as roles went home](../stalls.md#a-link-that-dies-after-its-partition-has-healed), which eaae187 mends.
- Damaged files and logs, an old log on every coordinator, queries that cannot fit, drains and a rolling upgrade were each staged once under the recorded clients. The scripts for these and for the separate machines are not in the repository.

The rest are older still. All are from one 32-core machine that was busy with other work, at a load average of up to 270. Each was run once, on a release
build of **e5a0e20** unless it names another.

**10,000 simulation seeds: no promise broken**, in 735,192 commits, 6,084,982 reads and 1,268,351 changes of membership
(`LEDGERLINE_SEEDS=10000 cargo test --release -p ledgerline-protocol`).

**474 faults, seed 1: no promise of the first table broken.**

| | 8 segments | With `--grid-width 3 --paged` | 36 segments |
| --- | ---: | ---: | ---: |
| Faults; those that missed their moment | 210; 3 | 133; 3 | 131; 5 |
| Commits; those whose answer was lost | 25,135; 264 | 17,866; 194 | 16,954; 197 |
| Reads of everything; large results | 9,706; 1,487 | 6,158; 1,098 | 6,085; 1,313 |
| Tries of a grant or a password | 27,780 | 20,169 | 22,681 |
| **Worst seconds without reads, and without commits** | | | |
| a process killed, also at each step of a commit | 1.1, 3.6 | 5.0, 1.5 | 1.8, 1.5 |
| a process paused | 4.2, 4.4 | 4.8, 4.2 | 4.2, 4.3 |
| a host killed, paused or cut off | 7.3, 7.4 | 7.2, 7.2 | 8.1, 7.9 |
| one link cut | 4.1, 4.3 | 4.2, 4.3 | 4.7, 4.5 |
| a relay failed with rows in hand, 12 ways | | 5.9, 6.1 | 5.5, 5.2 |
| a mirror's flushes slowed | 0.9, 3.3 | 0.8, 2.8 | 0.8, 3.3 |
| a host's disk full, slow or failing | 6.9, 7.1 | 4.3, 6.4 | 7.5, 6.5 |
| a degraded host, or its network slowed to 2 Mbit/s | 5.1, 6.5 | 6.7, 5.7 | 6.3, 6.9 |
| every disk slow | 1.5, 4.1 | 3.5, 3.6 | 5.2, 9.7 |

The longest wait for health after a fault was undone was 79 s, after a full disk on 36 segments. Before
[a degraded host gave up its roles](../degraded-hosts.md), a leader that sent slowly stopped these clients' reads for 52 s.

**The close** (100 million rows, 40 clients and the writer; 300 queries for each fault): **0 wrong and 0 failed**. The largest
segment process reached 197 MiB. Seconds without reads, and without commits:

| | Killed | Paused | Cut off | Flushes hang |
| --- | --- | --- | --- | --- |
| a host | 4.2, 4.3 | 4.2, 4.3 | 4.2, 4.3 | |
| the leader's host | 7.1, 7.3 | 7.1, 7.1 | 6.6, 6.8 | |
| a mirror | | 1.0, 2.9 | | 0.9, 2.9 |

**The soak** ran for 61 minutes on **e90799f**, on 6 cores and 10 million rows: 160 faults, 196,000 queries of the close, 1,443 of its
writer's commits and 249 loads, with **nothing wrong, failed, lost or hung**. The largest segment process reached 136 MiB, and the longest outage was 9.0 s.

| Medians | First third | Last third |
| --- | ---: | ---: |
| Processor seconds for the same 1,000 queries | 42.0 | 43.9 |
| Disk, MiB | 393 | 405 |
| Files | 200 | 231 |

That run let a process grow to the level of its busiest peer, and found no creep. Held against itself alone, two processes would have failed: a standby
(35 to 114 descriptors, 26 to 54 MiB) and a mirror (19 to 41 descriptors), each in one step. Idle connections are now closed, and a former leader gives back its memory.
The rule is strict again, except that a leader is held against a leader and a standby against a standby. **No long soak has run under it yet** ([the journal](../checking-the-promises.md#those-four-made-strict-again)). In the hour's run, resting primaries rose from about 42 to 56 MiB in the half hour
before anything was killed, which is within the allowance. [The journal](../checking-the-promises.md#does-the-close-slow-down) has why that is thought to level off.

## The checks can fail

Each of these bugs was planted in a scratch copy of 88e4bbe.

| Planted | Fault that caught it | What was seen | The simulation |
| --- | --- | --- | --- |
| acknowledge before the mirror (`mirroring::prepare`) | `lose_primary_ahead_of_mirror` | the segment never returned | catches it |
| promote a stale copy (`holds_every_commit`) | `only_a_stale_copy_left` | statements hung, and were not refused | catches it |
| the same, and skip the stamp (`may_run`) | the same | torn transactions | |
| skip the epoch check (`apply_commit`) | `change_roles_on_a_slow_log` | the segment was lost with its primary | catches it |
| take a closed socket for a stream's end | `half_sent_select` | 56,671 rows of 60,000 | has no streams |
| take a snapshot without confirming the term | `pause_host leader` | 13 stale reads | |

The checks of `--features` were tried only on doctored records: `python bench/robustness/features FOLDER/cluster-0` alters a kept one in 32 ways, and each is caught.
So were the checks of rights: moving each try 2 s later, as a stale coordinator would answer, gave 1,297
breaches in 4,782. No bug was planted in relays or paging.
