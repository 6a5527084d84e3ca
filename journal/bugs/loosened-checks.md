# Checks that were loosened, or could not fail

A review that had made none of these changes judged each, on 93be5bca and a machine with four to five times as much work as cores.

## Loosened after they failed

| Change | Verdict | Now |
| --- | --- | --- |
| The soak left the whole logbook out of its check for creep (d5b5756f). | The old check was wrong, since the books grow by design. But the new one saw nothing below 1 GiB. | Only the books' own chunks are left out, so any other file there is creep. Their bytes for each visible entry must not creep either. A waste that has the same share from the start would still pass. |
| `mixed_builds.py` excuses one answer (5d0f4211). | It stands. The check took one run of the old program for all that it can give. The excuse is one statement's right rows, through the old program alone. | Unchanged |
| The tests of checkpoints disabled `scan_handover` (ad3a7696). | Looser: no test lost a host under the default rules. | Each runs both ways. If a handover comes first, the host fails at once, and the answer must still be right. They pass. |
| A drain's limit went from 15 s to 150 (80b5cce2). | Looser, and it hid a bug. | 5f219844 had restored the 15 s. That test shows a known issue. |
| Writers' documented wait for a switchover went from 2 s to 8 and 30 (2fd63951, 22829820). | It stands, as the cost of a fix: with 2 s, overlapping writers held off a switchover for ever. It is 2 s again unless an operator's command is waiting, and `--max-write-pause 2` keeps it so even then. | The unit tests of `write_gate.rs` check the limits. The random faults hold each writer to 60 s. |
| Statements were dropped from mended reproductions. | It stands. See below. | Unchanged |
| `time_order.rs` got 64 MiB in place of 8. | Looser than was needed: the writer had come to leave 20 MiB free. | It gets 28 MiB, and passes. |
| `long_inserts.rs` added RETURNING to its INSERT. | The old test wanted a stored order across segments, which nothing promises. But no INSERT without RETURNING was then checked. | One whose rows come from one segment is checked too, and passes. |
| The small load into many partitions counts round trips, on a tenth of the partitions. | Looser: it would miss a pause, or a cost that grows faster than the files. The original took 79 s, but that was its mock in Python. On MinIO it takes 10 to 12 s, and release 0.3.0 takes 118. | The count stays. The original is back beside it, on MinIO, with its limit of 60 s. |

The SQL reproductions of release 0.2.2 that have since lost or changed a statement, or their name, are 36. Each was run as it then was, against PostgreSQL 15, and 33 differ.
No difference breaks [the rules of volatile calls](../../docs/volatile-calls.md): they are exact draws, the order of calls in a row, errors of values that are not needed, and refusals of `currval` or of an effect.
The rest are in [the list of differences](../../docs/compatibility.md): a window's order, a constant key of ROLLUP, and the scale of a column that is made from a constant CASE.

## The random faults

- **Any 40001 was excused** near a fault, and under REPEATABLE READ beside any other writer. Now a conflict takes a writer of the same rows or definitions, and a fault explains only what the protocol says that it may cost.
  The first run found [a bug](a-primarys-failing-disk-rolls-back-an-open-transaction.md). The loss of the leader still excuses a rollback, so the promise that a transaction outlives any host but its coordinator's is not kept in full.
- **A fault could miss.** It is now dealt again. To fail at the first miss would fail by chance: one of six faults of relays missed.
- **An outage ended with the luckiest client.** Each client's wait now counts. That alone could not fail, since a fault was undone as soon as anyone was served. So a fault, and the recovery from it, last until every client has been.
  One that is waiting on the coordinator that was hit does not prolong the fault, since that would only measure its own timeout.
- **Replicated tables** were read through whichever copies a plan chose. Each copy is now compared after each fault. On release 0.3.0 that reading shows the 1,000, 1,028 and 1,003 rows that a MERGE with a volatile ON leaves.
- **Drains, upgrades and moves** are in `faults --maintenance`. It passed with 11 steps, and with 12 from release 0.3.0.

`promises plant` shows that each of these checks can fail, and `scripts/test-faults` runs it.
