# The archive as a third copy

A bad block on a segment's last copy gave XX001, and the stand-in copied the damage, though the archive had the file. And when both copies were destroyed, the only way back
was to roll every segment back, even if the archive had all of the lost one's commits.

## Files

The archive keeps a file under its own id, byte for byte. So it is one more source after the other copies, for a scan's bad block, a repair, backfill and history alike.
It is read a megabyte at a time, through the same code and the same checksums. A restore's reader takes three parts of 5 MiB ahead, which with four transfers would have been a quarter of a small segment's memory.
An archive that does not answer is left alone for 15 s. Damage is then still copied, marked as such, since a segment without a whole mirror has no failover. It is repaired when the archive is back.

## A whole segment

| Design | Why not, or why |
| --- | --- |
| A rollback of the lost segment alone | A restore gives files new ids by ordinary transactions, so it needs a chain begun anew, sends every file to the archive again, and leaves a gap. |
| **One copy takes its manifest from the archive** | A manifest is the same wherever it was computed. After that one call, backfill, promotion and the next increment work as after any loss, and the log has no new command. |

The archive lacks two things that a copy has, and each would have been a wrong answer rather than an error.

- **Temporary tables** would have been empty there. The leader drops them all first, and waits for a record that has the drop.
- **Older snapshots** would have seen later deletes, or no rows of a table that was dropped since. The manifest's horizon is the archive's last commit, and its history is one gap.
  An open REPEATABLE READ transaction from before gets 40001, but only after a minute of retries.
  A later horizon, such as the present commit, would have stopped the archive for good, since an increment is refused if its start has been reclaimed.

So the rebuild waits until every copy answers and is found wanting. One that is only down may come back with both.

A rebuild may need one more record, and the archive writes none while another destroyed segment has a commit that it lacks. The rollback was at first refused whenever
*any* lost segment awaited its rebuild, so two such segments left no way out. It is now refused only if all of them do, and the archive is not failing.

The wait for a record, and the stop for a temporary table below, have [since gone](whole-or-not.md).

## What still stops the archive

A segment that is down with all of its commits archived never stopped the increments. It did stop a base, which was due every six hours, and that now waits.
One that is down with a commit unarchived still stops the records, even if that commit wrote only a temporary table. It no longer stops the other segments' files.

| Design | Why not, or why |
| --- | --- |
| Records that owe one segment's share | No later moment could be restored either, since later commits may have read the missing one. Restore, followers, pruning and verify would all have to know of debts. |
| One last record, up to the commit before | It saves at most ten seconds of commits from a rollback, and the log does not know a segment's first unarchived commit. |
| Let each failed round write the other segments' shares | Each attempt would list and write all that has changed since the outage began. |
| **The same, but each attempt begins where the last one ended** | No format changes. New files have their third copy at the next attempt, and the catch-up sends only the lost segment's. |

The manifests of those attempts are of no use, and the round that succeeds deletes them, as after any failure. The hold grows as before, so a long outage still leaves a gap.

## Tests that changed

The tests of the rollback destroyed a segment just after a backup, and now met a segment that came back by itself. Each now makes a commit that the archive lacks first.

## How it is checked

    cargo test --workspace --test cluster third_copy::
    python bench/robustness/faults --only 'damage_every_copy|destroy_both_copies|unarchived'

Each of the five new faults has been dealt once beside clients, and broke no promise. A small segment whose copies were both destroyed was healthy again after 3 to 4 s.
