# Unreadable is not absent

## The problem

An independent review added one rightly hashed record with an unknown tag to the logs of a stopped cluster, as a build with a
changed struct would have written. At the next start recovery took it for the end of the log, found no checkpoint, and wrote an
empty log over the old one. Six logs of 78 KB became 39 bytes each. An I/O error took the same path.

[The first design](storage.md#damage-is-just-an-older-disk) held that damage is just an older disk, which the protocol copes with.
That is true of one disk. It overlooked that a wrong build strikes both copies at once, and that recovery then *made* the disk older.

The same review found damage on a mirror that stayed unseen, under `healthy: true`, until its primary died. The scrub ran at each
start and then weekly, by a timer that every restart reset. It never read the log, and it read through the page cache.

## Four things that a log can be

| The log | Is known by | What happens |
| --- | --- | --- |
| unreadable | an I/O error; a right hash on a record that does not decode, has bytes left over or makes no sense; another version | The copy stops, and nothing changes. |
| torn | a last frame, after the checkpoint, that runs past the end of the file | The frame is cut. It was never flushed. |
| damaged | any other bad frame; no log beside data files | It is set aside with the files, and the copy goes on from the sound prefix. |
| absent | "not found", and no data files | A new copy. |

A damaged length also runs past the end of the file. It is told from a tear by being longer than any record that is appended, by
the hash fitting the bytes that are there, or by a later frame that ends exactly where the file does. That takes one pass. We
considered looking for the next pair of frames whose hashes chain, which is exact but quadratic in a torn record of 32 MiB.
A test flips a bit in every byte of a log, and each is taken for damage. Doubt goes the safe way: a tear that a power cut filled
with zeros, or that happens to look like a frame, is set aside for nothing. Two cases still pass for a tear: a log that something
else cut short, and a plausible wrong length in a frame with further damage or a tear behind it. The copy is then an older disk.

**Setting aside.** These were weighed, and only the last was built.

- Stopping on damage too would need an operator for every flipped bit, though the other copy is whole.
- Renaming the folder would make the copy fetch all of 417 GB again, which takes 66 minutes at the default rate, and twice the disk.
- Hard links to the log and the files cost no space, and the copy keeps every file that the other's manifest names.

The links are removed when the copy is a member, has flushed its epoch's base, and has verified every file since it started. It then
holds every commit (argument 2 of [the protocol](../docs/protocol.md)). A time limit was rejected, since no time makes it safe.

**Both copies at once.** The leader needed no change. A restarted copy is promoted only if it is whole at the segment's last commit,
a manifest is adopted only if it reaches the base and goes further than one's own, and no file is swept until the copy has applied the
whole chain. So two emptied copies give `57P03`, and one sound log brings both back. The loss was the overwritten log alone.

## Every place that deletes or replaces

| Place | Verdict |
| --- | --- |
| `storage/log.rs`, `recovery.rs`: reading the log | **Fixed**, as above. postcard also ignores trailing bytes, so a record with one more field was read as if it had none. |
| `log_writer.rs`: cutting the log at a start | **Fixed.** It cut everything after any damage, and now cuts only a torn tail. |
| `log_writer.rs`: cutting after a failed write | Sound. It cuts to what was last flushed. |
| `log_writer.rs`: a new checkpoint | **Fixed.** It replaced a log that an operator had moved into place. The process now exits, and the next reads that log. |
| `Store::remove_garbage`, `reclaim` | Sound. Both act on what the leader says, and only at the end of the chain. |
| `Store::adopt` | Sound. It only goes forward. |
| `Files::open`: emptying `incoming/`; dropping a `Draft` | Sound. Nothing there was acknowledged, and an error in listing `files/` stops the copy. |
| `Files::verify`, `Draft::publish` | Sound. An unreadable file counts as damaged, but is replaced only by one with the right checksum. |
| `raft/disk.rs`: what counts as damage | **Fixed.** An entry that did not decode, and every unforeseen error of redb, did. Now only redb's own finding of corruption does, or a version byte that no build has written. A file of a *later* redb format is reported as that, so it is set aside, and kept. |
| `raft/disk.rs`: setting aside | **Fixed.** A second damaged file was renamed over the first. They are numbered, and three are kept after a rejoin. |
| `raft/mod.rs`: founding a cluster | **Fixed.** Each coordinator looked only at itself, so an empty coordinator 0 founded a new cluster over two that had lost their logs. A removed or empty file also passed for a first start. |
| `raft/rejoin.rs`: taking a peer's log | **Fixed.** Two that had lost their logs took the third's, which may lack a commit. They now stop. |
| Raft's truncation, purging and snapshots | Sound. They follow openraft, and a snapshot that does not decode stops the process. |
| `host`: deleting a copy that is not assigned | **Fixed.** It trusted the assignment alone, but coordinators restored from a backup do not know of later copies. It now also needs the leader to find two whole copies elsewhere, and to know all that the folder holds. |
| `host`: listing folders, emptying the trash | Sound. A listing that fails deletes nothing. |
| `folder.rs`: replacing the host's `cluster.toml` | **Fixed.** An I/O error skipped the check of the cluster's shape. This one has no test. A file that is absent or garbled is still replaced. |
| `up`: `exists()` on `cluster.toml`; the host's marker | Sound. A new cluster or host also needs a folder that was listed and found empty. |
| `trust`: making and copying secrets | Sound. New ones are renamed into place, which fails on a folder that has anything in it. A host's own file is a copy. |
| Lock files, `pid_of` | Sound. A wrong "not running" is stopped by the lock. |
| The roster, the scrub's state, text logs, spill and page files | Can be recomputed, or are only shown. |
| `copy`: the load folder | Only read. |

Stopping when two coordinators have lost their logs costs availability in cases where the third did have everything. We chose it
because the other choice silently drops a commit. [The operator can overrule it](../docs/operating.md#damage).

## When all three coordinators vanish, or go back in time

A coordinator whose whole folder is gone cannot know it, so three such found a new cluster. We first believed that its leader would refuse
the segments that have data. A second review showed that this holds only while both copies have data. With one copy empty as well, as after
replacing the coordinators' machines, the empty one became the primary and the full one its mirror, under `healthy: true`. The new cluster gave out the old
commit numbers and storage ids again, and dropping a new table dropped the old one from the last copy's manifest.

The first cure (575964f) had each host note the time of the log's first event, and refuse a log with another. It forgot that event after
2,000 more, and a log from an old backup has the same one. So we tried a backup: three hosts loaded 100,000 rows, were copied, and loaded 100,000 more.
With the coordinators and one copy of each segment restored, `count(*)` gave 100,000 under `healthy: true`. After four more loads, a data file
of the lost commit was gone from its last copy, and putting the right log back gave `57P03`.

Both cases are a copy that holds something which the log does not know, and one check now covers both (argument 10 of [the protocol](../docs/protocol.md)).

| Option | Verdict |
| --- | --- |
| Compare commit numbers or terms | A restored log reuses both, and overtakes a copy whose host is down. |
| Look the copy's last transaction up among the log's outcomes | Those are the last 100,000, so it has the same kind of hole as the first cure. |
| Start each term's transaction ids at random, and keep each term's range of committed ones | Built (474d28f), and it passed 4,000 seeds. Three tests on real processes failed: a cluster that is stopped just after a commit has that commit only *prepared* in its copies, and the old log had them discard it. We had guessed that this window was too short to matter. |
| **Log a nonce at the start of each term, and put it in the transaction ids** | It also recognises a transaction that is only prepared. |

It costs 20 bytes in memory for each election, for good; one more call to each copy in each term; and a new format for both kinds of log, so folders
of earlier builds are refused. A leader now waits for one entry before it takes clients. The nonce has 24 bits, so two runs of a term are confused once in 17 million times.

The copy cannot raise the alarm itself, since a late heartbeat looks just like one from an old log. It only declines, which is always safe.
The whole cluster refuses, and not just the segment, because the catalog is stale too. A restarted copy is not promoted while the segment's other copies may still be starting (3 s at most),
so that a restored copy does not answer just before the one that would expose it.

## The scrub

Each copy reads its log, its data files and its paged zones and deletes, at `scrub_rate`, and begins again at once or 30 s after
it last began. One rate serves every size, so there is no schedule to tune.

| `scrub_rate` | 417 GB takes | In a minute | A host of 8 copies reads |
| --- | ---: | ---: | ---: |
| 100 MiB/s, the old rate | 66 min | 5.9 GiB | 800 MiB/s |
| **5 MiB/s** | 22 h | 300 MiB | 40 MiB/s |
| 1 MiB/s | 4.6 days | 60 MiB | 8 MiB/s |

That table is arithmetic. What was measured is a mirror of 132 MiB, in a test build: it read 25 MiB from the device in every 5 s,
used 0.5% of a core, and stayed at 27 MiB resident. Four bytes overwritten in the last file that it would reach were repaired within 50 s.

Data files are read with `O_DIRECT`, since the page cache would hide the disk and a day's reading would evict what queries use.
The position, and the list of files that await repair, are written to a small file without a flush.

## What is left

- The coordinators' files were checked only at a start, and an old log went unnoticed while every copy that was ahead of it was down. [Both were mended later](witnesses.md).
- A file that is damaged on both copies, in different blocks, is still not repaired.
- The cost of the scrub to queries on a disk that is already saturated was not measured.
