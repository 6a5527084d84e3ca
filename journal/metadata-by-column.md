# Metadata by column

Footers by column, listings in groups and key directories are built. [The last section](#where-it-stands) says what is not.

## The problem

A full file of a wide table has one footer of about 450 KB for all its columns. A query read and decoded all of it, under the scan's lock, before it asked the key index.
The cache had 16 MiB whatever the cap. From 6 files to 60, a look-up went from 0.6 MB to 27. A terabyte of such files is about 6,600, so that would be 3 GB on every segment.
[`depth.py`](deep-segments.md) had hidden this, because its files are short.

Four more costs follow the number of files, and a shorter footer cures none of them:

1. A look-up visits every file whose zone admits its key. For a key in no order, that is every file.
2. Above 64 values no key index is asked. Cold, an IN of 100 values cost ten times what one of 60 did.
3. One day of `wide` cost as much as all 180. The likely cause is that a load sorts only 32 MiB at a time.
4. `Manifest::listing` is made again from all of a table's files after each commit, under the store's lock.

## The roofline

This is arithmetic, for one key that is in no order, with nothing cached. A page of a key index is 8.7 KB, and a key's part of a footer 2.1 KB, both as measured below.
It leaves out the row itself, which takes a request or two for each column in every design.

| | 60 files: MB; requests | 6,600 files | 6,600 at 2,000 IOPS and 500 MB/s | 6,600 at 150 MB/s |
| --- | --- | --- | ---: | ---: |
| A whole footer and a page, for each file | 27.5; 120 | 3,030; 13,200 | 6.6 s | 20 s |
| **The key's part and a page (built)** | 0.65; 120 | 71; 13,200 | 6.6 s | 0.5 s |
| A page that is found without the part | 0.52; 60 | 57; 6,600 | 3.3 s | 0.4 s |
| A page of each [key directory](#3-a-key-directory-across-files), then the one file | 0.04; 8 | 0.05; 11 | 6 ms | under 1 ms |
| One index for the table, with its inner nodes in memory | 0.02; 3 | 0.02; 3 | 2 ms | under 1 ms |

So parts take away 98% of the bytes and nearly all the decoding, but **not one request**. A disk that is short of requests gains only as far as the cache now holds the parts.
Any design that asks each file costs 110 times as much at 6,600 files as at 60. The aim is twice, and only an index across files comes near that.

## How others lay it out

| Format | Layout | What carries over |
| --- | --- | --- |
| Parquet's page index (`PageIndex.md` in `apache/parquet-format`) | Each column chunk has its pages' bounds and offsets in two structures outside the footer. The footer says where, and still has an entry for every chunk. | Reading only the wanted columns' entries. Our scans always need both bounds and offsets, so they stay together. |
| Lance 2 (`file2.proto`) | Each column has its own block of metadata at the end of the file, which can be read alone. A table of offsets finds them. | One part for each column. |
| Vortex (`footer.fbs`, and the `vortex-file` crate's docs) | A first read of 64 KB finds the rest in a second round trip. Zones are a node in the tree of layouts. | Count dependent round trips, and not only bytes. |
| Nimble (`Footer.fbs`) | FlatBuffers. The footer points to a section for each group of stripes, which has the offsets and sizes of their streams. | It divides by rows, which does not help a query of few columns. |

All four must be readable with nothing but the file, so each first reads a directory. We need not: the manifest already has a summary of each column of each file.

## The options

The first number is for the test's file below, and is what a look-up reads of the footer of a file that lacks its key.

| Option | Bytes; requests | Verdict |
| --- | --- | --- |
| A larger cache of whole footers | 219,303; 1 | 6,600 wide footers take about 7 GB when decoded. |
| One footer that is decoded lazily, as FlatBuffers are | 219,303; 1 | It saves the decoding alone, since the checksum covers all. Not built. |
| Parts, with a directory in the file | about 5,000; 2 in turn | A third request for each file, where requests are what is short. Not built. |
| Parts, with a directory in the summary and the blocks' starts in a shared head | about 2,700; 2 at once | The same number of requests. Not built. |
| **Parts that stand alone, with the directory in the summary** | 2,115; 1 | Built. It doubles a wide file's summary, from 2,964 bytes in the log to 5,980. |
| The blocks' zones in the manifest | 0; 0 | The manifest would be as large as the footers. |

[An earlier entry](file-layout.md#chunks) turned parts down because each adds a request before its column's blocks. That overlooked two things.
All of a query's parts are requested at once, and they lie together, so read-ahead joins those that are within a request's cost of each other.

## The layout

```text
 summary, in the manifest                      file
┌─────────────────────────────────────┐       ┌────────┬────────┬───────────┬───────────┬─────┐
│ is_by_column, extent of the sketch  │──────▶│ chunks │ sketch │ part of a │ part of b │ ... │
│ a: zone, extent of its part         │       └────────┴────────┴───────────┴───────────┴─────┘
│ b: zone, extent of its part         │
└─────────────────────────────────────┘
```

- **A part is the footer that a file of that one column would have:** a version, and a `Footer` with one `ColumnIndex`. So one decoder, one validation and one fuzz target serve both forms.
  Each extent has its own checksum. Each part repeats the blocks' row counts, packed. That made the test's footer 1% longer; blocks of uneven sizes will cost more.
- **A footer of up to 16 KiB stays whole,** as does every footer below cluster version 6. So a small commit writes what it did. `force_encodings` makes every footer by column.
- **A scan of no column** reads the shortest part, to learn where the blocks begin.
- **A patch** reads and writes only the parts of its own columns, and its summary points into the base for the others. A patch of an older file writes all the parts.
- **The cache** has an entry for each column of each file. It takes a twentieth of a segment's cap, and the broker lends that much less. `memory::Sizes` has all such sizes.
- **Older files** with a footer of over 64 KiB count as old in `compaction::is_old`, so they are rewritten at the scrub's rate once the version is raised.
- **The scrub, the archive and clones** treat a file as bytes and a summary, and needed no change. Repair lists the parts among the file's blocks.

### Opening a file

`scan/opening.rs` takes each file through these steps, and read-ahead runs them for the next 16 files.

1. The zones in the summary, as before.
2. For a look-up, the parts of the filters' columns, and their blocks' zones.
3. A page of the key index.
4. If the other columns are many, the key's own blocks. One file in 16 passes the index by chance, which for `SELECT *` would be 412 whole footers at 6,600 files.
5. The other columns' parts, if a block is left.

The key's own part comes before its index, because it has the pages' extents and checksums. Each file has its own lock, and the scan's locks are not held meanwhile.
A cursor that finds the first file busy opens a later one. Morsels are still handed out in the same order. A jump into the middle of a file still loads its footer under the queue's lock.

## Measured

`cargo test -p ledgerline-columnar --test footers -- --nocapture` writes the same rows at versions 5 and 6, and counts the reads.
The file has 200 `bigint` columns and the full 123 blocks. It has no text, so its footer is half as long as that of `wide`. Every byte of a footer that is read is also decoded.

| Bytes of footer, with nothing cached | Whole | By column | Other bytes, in both |
| --- | ---: | ---: | ---: |
| A scan of two columns | 219,303 | 2,216 | 43,030 |
| A scan of no column | 219,303 | 1,101 | 0 |
| A look-up of all columns, in a file that lacks the key | 219,303 | 2,115 | 8,658 |
| A look-up of two columns, in the file that has it | 219,303 | 3,216 | 12,161 |
| The same, of all columns | 219,303 | 221,465 | 46,789 |
| Written by a patch of two columns | 221,480 (by column, on an older base) | 2,230 | about 884,000 |

A scratch test, which was not kept, looked for an absent key in many links to that file, held in memory, with one cursor. Both forms ran on the new code.
Times are the thread's processor time, in single runs of a test build (`opt-level = 1`) on a machine with a load of over 200. They show the sizes of effects and no more.

| | 60 files, whole | 60, by column | 6,600, whole | 6,600, by column |
| --- | ---: | ---: | ---: | ---: |
| MB read | 13.7 | 0.65 | 1,505 | 71 |
| Reads | 120 | 120 | 13,200 | 13,200 |
| With the summaries in memory | 79 ms | 2 ms | 9.3 s | 0.15 to 0.22 s |
| With the summaries paged out, as most are at that size | 104 ms | 8 ms | 9.7 s | 1.0 s |

### Wrong guesses

- **The summary was taken to be free.** Paged out, one of 200 columns takes 70 µs to read and decode, which is three times what a part and its page take.
  The first form paged it in four times for each file, and took 3.05 s for 6,600. Holding it while the file is opened gave the 1.0 s above. It is still 85% of the time.
- **A patch was expected to become tiny.** Its footer did, but it still writes the sketch of all 200 columns, which is nearly all of its 886 KB. `PatchPlan` therefore still counts every part as a cost.
- **6,600 parts of one key do not fit in 16 MiB.** A part of 2 KB takes about 7 KB when decoded, so the second look-up read as much as the first. That needs a cap of about 1.5 GiB, or step 3 below.

## Many files

### 1. No cliff at 64 values

A list may have 8,192 values. Beyond 64, a file's index is asked if that takes no more pages than there are candidate blocks, and fewer matches are expected than the file has blocks.
One pass over a page serves all its values. Eight files of 50,000 texts each, in a test:

| Values | 1 | 30 | 64 | 65 | 1,000 | 10,000 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| KB read | 91 | 1,193 | 1,701 | 1,701 | 2,506 | 2,506 |

At 65 it was the whole scan's 2,506. Run-time filters still list at most 512 members.

### 2. A listing in groups

| Option | A commit to a table of 6,600 files | Verdict |
| --- | --- | --- |
| A flat list, made again | 6,600 new readers, under the store's lock | What we had. |
| Copy the flat list, and change what differs | 6,600 clones of an entry | Still linear. |
| A persistent vector | About 3 nodes | It has no place for zones. |
| **Shared groups of 64 files** | 64 to 128 entries, and 104 pointers | Built. One structure serves commits and pruning. |

A group records its last change, so older snapshots and a transaction's own view share it too. It remembers the union of its files' zones, for up to eight columns.
The first design also gave each group its summaries by column. Every UPDATE would have lost 64 files' worth, and a partition of two files would have gained nothing. So single columns of paged summaries have a cache of their own.

`Store::tidy` still passes over all files each second, and statistics still page in every summary.

### 3. A key directory across files

| Option | At a billion rows in 6,600 files | Verdict |
| --- | --- | --- |
| A filter for each file, in memory | 1.3 GB at 10 bits a key | Over the cap, and it still visits each file. |
| A tree that each commit updates | A random write for each row | It breaks the rule that files never change, and slows loads. |
| Sort the table by the key | No more bytes | It serves one key, and spoils the order of time. `CLUSTER` does it already. |
| Sorted lists of hashes, merged in tiers | 3.1 GB, written six times; 9 pages a look-up | Not built. It needs an external sort and merges. |
| **Bit-sliced Bloom filters, each of 16 million rows** | 2 GB, written once; 60 pages a look-up | Built. It needs 32 MiB of memory, and no sort. |

A directory has 64 slots, each of a run of rows. A word has one bit of every slot's filter, and a key's six words lie in one page, so their AND names the slots that may hold it.
A file is skipped only if a directory was made from all its rows, deleted ones too. A file's id never names other bytes, so that holds for every snapshot.

Directories are temporary files, which a thread makes after 16 look-ups have each had to ask 32 files or more. So a column that nobody looks up costs nothing.
**The price** is that a restart or a failover starts without them. The 60 pages are also read one after another.
A directory was first dropped when its files' summaries were freed. The sample of cached stripes keeps those, so a dropped table's stayed. The store now names the files that it removes.
Their only switch is `bloom_filter_pruning`, and the fuzzer's tables have too few files for one. On a cluster, look-ups of nine types gave the rows of a plain scan after deletes and patches, and at an older snapshot and in the past.
Keys of text were also found in a transaction's own files, after a rollback and in a clone, and 201 duplicate keys were refused.

### Measured

Tables of 100 columns on one segment, with files of 2,048 rows, so their summaries are real and their footers short. The segments' processor time for a statement, in ms, from one run of each build with everything cached.

| | 60 files, before | 6,600, before | 60, now | 6,600, now |
| --- | ---: | ---: | ---: | ---: |
| A look-up of a key that is in order (groups) | 2.1 | 60 | 2.9 | 2.7 |
| An UPDATE of one such row (groups) | 11.0 | 74 | 11.1 | 10.9 |
| A look-up of an indexed key in no order (directories) | 3.7 | 864 | 2.7 | 4.0 |

The first such look-up after a start took 1.3 s before, and 1.6 s now. The peak was 114 MiB in both.

### Commits and failovers

A later run had 4,884 such files and 54, with a column of text so that none lay in the log. The time is that of both copies, in ms for each of 300 statements, from one run of each.

| | 54 files | 4,884 | 4,884, with the change below |
| --- | ---: | ---: | ---: |
| A look-up of a key in order | 1.9 | 2.5 | 2.2 |
| Of an indexed key in no order, with directories | 2.2 | **7.6** (waits: 7.7 and 13.2) | |
| A one-row UPDATE | 4.0 | 10.2 (waits: 17.2 and 21.2) | not measured (waits 17.4) |
| A one-row INSERT | 4.3 | 7.2 | 4.6 |
| From a host's death to a commit | 2.25 s | 2.36 s | 2.36 s |

A commit followed its table's files through compaction. Each merge of tiny files first paged in every file's columns, to look for dropped ones. It now looks for a merge first.

**Look-ups by an index still miss the aim.** The first after a failover took 255 ms against 10. And with a key whose zones ruled out four files in five, 300 look-ups still took 109 ms each.
The likely cause is that a directory covers only the files that one look-up had left, so that it takes many turns of 16 look-ups to cover them all. That was not confirmed.

## Where it stands

Loads are now [sorted across their files](sorted-loads.md). These are not built.

- **100 tables of ten years' daily partitions.** A partition with one file is counted at 1,200 bytes, and 365,000 of them would have to take 245 each. A file's record, summary, entry and condition come to about 500 however they are packed.
  So whole manifests of idle partitions must be paged out, which touches commits, checkpoints and garbage collection. By that count, a cap of 1.2 GiB holds them today.
  Packing an idle partition into about 150 bytes of memory would fit too, and needs no disk under the store's lock. But the limit also guards all that takes every record at once: `files_that_are` after a restart or on a new mirror,
  the archive's base listing, `Recovered::of_files`, the retirement of dropped tables, and a statement that lists many tables. Each would pass the cap, and must first work in batches. The catalog's 32 MiB may be too little as well.
- Directories that outlast a restart, and that a mirror makes too.
- The sketch by column. A patch would then write kilobytes, and the planner would read only its columns.
- Converting an older file by a patch of no column. That writes about 1 MB where a rewrite writes up to 192, and 80 TB would not be archived again.
- If a part is bad on both copies, repair reports the whole file as lost, as it does for a whole footer. The other columns are still readable, and their blocks should still be mended.

The test of scanning many wide files twice once required the first scan to read over 16 MiB. It requires the footers to be that large instead, and is otherwise as it was. Another test makes the old claim for older files.
