# Storage: a manifest of immutable files, behind a log of its own

All timings are from one 32-core machine that was busy with other work (load average 60 to 140), one run each. They show
sizes of effects and no more. The column file itself has its own entry.

## The problem

A copy must list a table as of any pinned commit in microseconds, take a commit a second on tables of thousands of files,
start in seconds with 417 GB, and stay far under 256 MiB. It must also open sensibly after any damage.

## Versions: stamp the files, don't copy the list

| Option | Cost | |
|---|---|---|
| A list of files for each commit | 9,000 files x 40 bytes x a commit a second x a 1,000 s query = 360 MB | reasoned, not built |
| Each file knows the commits that added and removed it; each batch of deletes knows its commit | a filter for each listing | chosen |

The latest listing is cached, since nearly every statement wants it. With 10,000 files of 20 columns
(a test that `978d9ec` replaced with `bench/benchmarks/depth.py`; development build):

| | |
|---|---|
| open the folder | 72 ms |
| log on disk | 4.1 MB |
| the whole test process, resident | 20 MiB |
| first listing after a commit; later ones | 1.06 ms; 1.3 µs |
| one look at every file | 1.55 ms |

The last figure was a surprise: we had guessed 0.2 ms and were paying it in every heartbeat, and so in every commit. The
store now remembers that all its files are sound until something says otherwise.

The manifest then grew with the data, by about 2 KB a file going by that test. [Deep segments](deep-segments.md) tells what was done about it.

## Small writes live in the log

A file of up to 64 KiB stays in memory and in the log record, up to 8 MiB in all. `cargo test -p ledgerline-storage measurements -- --ignored --nocapture` times a statement
and its prepare on one copy, alternating sizes just either side of the limit:

| | median |
|---|---|
| 60 KB, in the log (one flush) | 4.0 ms |
| 68 KB, as a file (file, directory, log) | 12.0 ms |

A mirror pays the same again, plus a round trip for the file. Inline files are ordinary column files, so the scan has one path.

10,000 single-row commits from one client on 4 hosts x 2 segments took 4.9 ms each at the median. They left no data
files and logs of 0.36 MB. Scanning that table took 2.5 and 2.1 ms, against 2.3 and 2.1 ms for the same rows loaded at once.

One *transaction* of very many single rows, as pandas sends, was a separate hole: statements must stay apart for
savepoints, so each kept its own file. Now every 256 are bundled into one that remembers which rows are whose, and rolling
a statement back deletes its rows. 30,000 such inserts into a replicated table peaked at 40 MiB a primary.

## Damage is just an older disk

The log is one file: a checkpoint, then records, each hashed with the hash before it. It is rewritten when the tail
outgrows both the checkpoint and 4 MiB. We considered telling a torn tail from damage in the middle, as most logs do, and
refusing to start on the second. But the protocol must cope with a disk that went back in time anyway, so recovery keeps
the sound prefix in both cases and lets the leader notice. That left no repair code for the log at all. A test flips or
cuts the log at every 13th byte. **This was wrong** when both copies are hit at once, and [has been replaced](unreadable-is-not-absent.md).

A data file gets its name only when it is complete and flushed, so being there at the right length is enough to start on.
Blocks are checked as they are read, and a scrub checks whole files in the background.

**Wrong at first:** the scrub ran once, on the manifest that the copy started with, and `healthy` did not wait for it. We
saw this when a fault test needed its own loop to wait for repairs. A copy with a damaged log and damaged files would never
have checked the files that its new manifest named. Now each file is unverified until it is verified, and a copy is suspect
until all are, or until a random 1 GiB of them has shown no fault.

## Compaction that cannot be starved

The design said that a compaction commits only if its inputs gained no deletes. A table that is updated every second would
then never be compacted, unless the rewrite held the table's lock and stalled the writer. Neither was built. A rewrite keeps
its rows in order, so a row's new position is its rank among the live rows, and a delete can follow its row whichever
commits first (`conflicts.rs`).

The first version carried deletes only *into* a compaction. A REPEATABLE READ update behind a compaction then failed with
40001 though nobody had touched its rows. The same mapping, kept in the manifest until the horizon passes, fixed that.

Files under 4 MiB are merged with their neighbours, eight or more at a time, skipping any that outweighs all after it.
Larger ones are rewritten when a quarter of their rows are deleted. A test feeds the rule 100,000 small files and holds it
to 16 small files at any time and 12 rewrites of each byte. The thresholds were not tuned.

## Left undone

- The first listing after a commit does a pass over its table's entries, and the once-a-second search for garbage over all.
- A write set is one message, limited to 32 MiB (54000 beyond it). That is some hundreds of millions of scattered deletes.
- A transaction of very many single-row UPDATEs is not bundled.
- 417 GB of real files was not tried, only their number.
