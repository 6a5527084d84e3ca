# A second site, and rollback

## The problem

A lost site should cost a minute's commits, and a restore of 80 TB takes hours. And a segment that had lost both disks left its cluster unusable for good.
Both are built from [the archive's restore](archive.md), whose steps are ordinary transactions. Only the chosen designs were built, and the figures against the others are arithmetic.

## How a follower takes a record

| Option | Why not |
| --- | --- |
| Restore each snapshot into new storages, and link the files that are here | A table of 1 TB a segment has 21,000 files. A feed would cost that many links, and 60 MB of log, every ten seconds. |
| Find files by their positions, as was planned | The follower must keep the first cluster's order, which needs a new kind of write. Positions mean nothing across a gap, or where a segment has the files of two. |
| **Give each copy its archive's id as its `origin`** | |

That field was there for clones, so it costs no memory. A catch-up sums its manifests to one change for each file: fetch it, or delete rows from it. A file that has gone is one whose last rows are deleted, so storage needed no new write.
After a gap the same code runs on a base, and a file that is not named has gone. A catch-up that finds anything amiss falls back on that.

**Storages** keep their ids, with some random bits flipped. So no map is stored, and the first cluster's DDL applies with its partitions' ids changed. Whatever is added to the catalog later is followed with no more code.
Without the flipped bits, a second attempt after a cancelled one could find the first one's files in a copy that had not swept them.

**Temporary objects** are left out by leaving out their schemas, and then each change that no longer applies. That is too clever to trust, so the result is compared with the first cluster's catalog. If it differs, the whole catalog is logged instead.

**Fewer segments.** A restore rewrites the rows of the segments that are gone, and later deletes would not fit those files. Keeping each file on every segment, with the others' rows deleted, multiplies the disk by the number of segments.
Instead one segment takes them whole, and the table is marked as [moving](growth.md). Plans then assume nothing about where a row lies, and after a promotion the mover does the rest.

## The fence

The plan was a fence in the log, as the next record. That settles the race with the old leader, but also stops it from archiving what it committed in its last ten seconds.
As an object of its own, the fence lets the old cluster stop and then write a *final* record. A promotion that sees one has lost nothing, and one that does not can still fetch the lost rows later. It costs the leader one request a second.

## Rollback

Moving every host's folder aside and restoring would need twice the disk, a command on each machine, and the whole 80 TB fetched. Undoing the later commits in place would need a write that brings deleted rows back.
So a rollback is a restore whose first commit drops every table and resets the lost segments' chains. A restore from a cluster's own archive links to a file that the copy still has, once that has passed its checksum.

That first commit also raises the horizon and forgets all history. An open snapshot would otherwise read the emptied segment as having no rows.
The price is that every file gets a new id, so the archive and any follower take them all again. A copy within the archive, by `origin`, would save that.

## What was nearly wrong, and what was

- A table that the first cluster restores has its files added by commits before the one that puts it in the catalog, and a follower would have passed them over. Records now say when a restore is staging.
- The leader remembers a sequence's position once anyone has read it. After a promotion it would have counted on from there, and repeated values.
- Statistics go stale by the rows that sessions report. A follower has no writing session, so its catch-ups report theirs.
- The first run of `faults --follower` dealt a bad block in the last copy of a new file. No round could send that, even once its table was dropped, and the promoted follower lacked 724 transactions that were over a minute old.
  Giving up the hold would help only after the drop. Such a file is now archived as it is, under another name, as a new mirror takes it.

## A follower of another shape

| The follower has | Until it is promoted | Afterwards |
| --- | --- | --- |
| As many segments, or more | Each has the files of the first cluster's segment of that number. | Tables [spread](../docs/growth.md) over any others. |
| Fewer | Some have the files of several. Joins redistribute hashed tables, and a look-up by key asks every segment. | The rows move to their homes. |

A follower writes to the archive for its lease and for the fence.

## Checking it

| Command | Checks |
| --- | --- |
| `cargo test --workspace --test cluster archive::following` | Every kind of change, kills, pruning, a gap, promotion and the fence, on a folder and a bucket |
| `python bench/robustness/faults --follower` | Each snapshot that a follower shows, against what the first site's clients saw, while both sites suffer faults |
| `python bench/robustness/history_power_cuts.py [--bucket]`, as root | Power cuts in the middle of following and of a promotion, and of archiving, a restore, a rollback and undo |
