# Metadata by column

The footer by column is built, and set aside until it has met a cluster: `git revert 0324ed920` brings it back. Its last merge, with renamed limits, was not compiled. The rest is a design. [The last section](#where-it-stands) says what was seen to pass, and what comes next.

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
- **The cache** has an entry for each column of each file. It takes a sixteenth of the cap, and at least 16 MiB. The broker lends that much less.
- **Older files** with a footer of over 64 KiB count as old in `compaction::is_old`, so they are rewritten at the scrub's rate once the version is raised.
- **The scrub, the archive and clones** treat a file as bytes and a summary, and needed no change. Repair lists the parts among the file's blocks.

### Opening a file

`scan/opening.rs` takes each file through these steps, and read-ahead runs them for the next 16 files.

1. The zones in the summary, as before.
2. For a look-up, the parts of the filters' columns, and their blocks' zones.
3. A page of the key index.
4. The other columns' parts, if a block is left.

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

## The rest: design and order

Nothing in this section is built, and its numbers are arithmetic. The steps are in the order of their gain for the work. Only step 3 needs an earlier one, step 2.

### 1. No cliff at 64 values

Replace `MAX_VALUES` in `scan/lookup.rs` by a comparison of costs for each file, once the key's part is at hand.
With *v* values, asking reads min(*v*, pages) pages, and lets about *v*/16 needless blocks through. Not asking reads the candidate blocks of the key's column.
Ask when that is cheaper, counting requests by `request_cost`. The whole index has 2.1 bytes a key, against the column's 3 to 8, and of 123 blocks most pass only from about 2,000 values.
So the cost rises smoothly to that of a scan. `fingerprints::find` must then pass over a page once for all its values, and not once for each.
Run-time filters list at most 512 members (`MAX_LISTED`), which would be the next cliff. Test: bytes read at 1, 60, 100, 1,000 and 10,000 values, of which none may be much over the scan's.

The same step should read the key's candidate blocks before the other parts. One file in 16 passes the index by chance.
For `SELECT *` that is 412 footers of 450 KB at 6,600 files, or 185 MB, which is more than all the rest.

### 2. A listing in groups

| Option | A commit to a table of 6,600 files | Verdict |
| --- | --- | --- |
| Today: a flat list, made again | 6,600 new readers, under the store's lock | |
| Copy the flat list, and change what differs | 6,600 clones of an entry | Still linear. |
| A persistent vector | About 3 nodes | It has no place for zones. |
| **Shared groups of up to 64 files** | 64 entries and 104 pointers | One structure serves commits and pruning. |

`Listing` becomes a list of `Arc<FileGroup>` with the first position of each. `Table::apply` and `Manifest::settle` drop only the groups that they touch.
A group records its last change, so an older snapshot shares every group that has not changed since. `Statement::overlay` likewise copies only the groups in which the transaction deleted.
Positions stay as they are, so row ids and `BlockAddress` do not change. `ScanRequest::files` gets a type of its own with `len`, `get` and `iter`; do that first, as a commit that changes no behaviour.

Each group then gets its summaries *by column*: for one column, the union of the zones, and each file's position, zone and part. That is 3 KB, made at first use and paged like a summary.
A scan tests 104 unions, and pages in one list for each of its columns and each group that is left. No scan decodes a summary of 200 columns any more, which removes the 85% above.
`ScanRound`'s digest of the listing is kept for each group too, but must not depend on where groups end, since copies may differ in that.

`Store::tidy` also passes over all files under the store's lock each second (`Unsettled::of`, `Footprint::of`, `count_inline_bytes`), and `forget_removed` does whenever the horizon moves. Commits wait for those, so keep counts by group.
Test: count the calls of `Files::reader` for a commit and a look-up at 60 and at 6,600 files.

### 3. A key directory across files

| Option | At a billion rows in 6,600 files | Verdict |
| --- | --- | --- |
| A filter for each file, in memory | 1.3 GB at 10 bits a key | Over the cap, and it still visits each file. |
| A tree that each commit updates | A random write for each row | It breaks the rule that files never change, and slows loads. |
| Sort the table by the key | No more bytes | It serves one key, and spoils the order of time. `CLUSTER` does it already. |
| **Immutable directories, merged in tiers** | 3.1 GB for each key | Chosen. |

A *directory* covers one column of a set of files. It lists 40 bits of each key's hash with the number of its file, sorted by hash, in pages of 4 KB that each carry their own checksum.
Pages divide the hashes evenly and leave some slack, so a page is found by arithmetic, with nothing in memory. Stored as gaps, an entry takes about 25 bits whatever the number of files.
An absent key passes by chance in one look-up of a thousand. Neighbouring keys should share a page, as they do in the key index.

Four uncovered files make a directory, and four directories of one tier make one of the next. 60 files then have 6 directories, and 6,600 have 9; the worst case below 16,384 files is 18, and 3 uncovered files.
An entry is written six times, which is 19 bytes a key. That is 2% of a wide row, but as much again as a narrow one. So only a column that has an index in the catalog, or has been looked up across many files, should get directories.
They must be made from the column itself: a key index keeps only about 22 bits of a hash.

A directory is derived data. It is not in the log or the archive, each copy makes its own so that a failover finds it warm, and losing one costs only time.
The rule for right answers is that **a file is skipped only if a directory names it as covered and does not list the key for it.** A file's id never names other bytes, so that holds for every snapshot.
A patch is covered by its base's entries if its summary still points into the base for that column. Entries of removed files go at the next merge.
Each group of step 2 remembers which directories cover it, so that a look-up does not ask that for each file. A small UPDATE and a key's check find their rows by the same scan, and gain alike.

### 4. Loads in order across their files

First confirm the cause: print the zones of time of the files and blocks of `wide`. If files are narrow and blocks wide, the fault is in the window and not here.

| Option | Cost | Verdict |
| --- | --- | --- |
| A writer for each range of time | 32 MiB each | The ranges are not known in advance, and memory allows a few. |
| A window that follows the cap | None | Do it, but it narrows zones only in proportion. |
| Spill the sorted windows, and merge them before writing | One more write and read; a pass merges 4 GiB with 32 MiB of buffers | For a load whose first windows overlap. |
| Let `clustering::choose` take the time column as the key of a table that declares none | [1.14 rewrites of a row if loads are nearly in order, and 5.7 if in none](declared-order.md#which-files-to-sort) | For what is left, between loads. |

The window's trial already measures zones, so it can tell when successive windows cover the same times. A load that arrives in order then pays nothing.
Both must respect `may_reorder`, since a written ORDER BY is kept. Nothing records that in a summary yet, which the last option needs.

### 5. Smaller things

- Store the sketch by column too. A patch would then write kilobytes, and the planner would read only its columns.
- Convert an older file by a patch of no column. That writes about 1 MB where a rewrite writes up to 192, and 80 TB would not be archived again.
- If a part is bad on both copies, repair reports the whole file as lost, as it does for a whole footer. The other columns are still readable, and their blocks should still be mended.

## Where it stands

**Built:** all of [the layout](#the-layout), with the opening of files.

**Seen to pass:** `cargo test -p ledgerline-columnar -p ledgerline-storage`. The new tests are `columnar/tests/footers.rs`, `storage/tests/old_footers.rs` and one in `from_disk.rs`.
They cover the counts above, both forms in one scan, a cursor that goes on while another waits for a footer, damage to a part, patches of both forms, the blocks that repair uses, changed bytes in a part,
the old form at version 5, and a rewrite after the raise, with a restart, a scrub, a repair and a clone.
The random tests of scans, patches and rewrites use parts whenever they force encodings.

One test changed. That of scanning many wide files twice required the first scan to read over 16 MiB, which is now untrue. It requires the footers to be that large instead, and a new test makes its old claim for older files.

**Not run:** no other crate's tests, no lint, and no cluster. So SQL, the archive, a mixed cluster, the fault rig and libFuzzer have not met a part, and nothing was timed on a disk.

**Next:**

1. Run the lint and the whole suite, `fuzz/`, and `mixed_builds.py` against 0.4.0. Add a table with a long footer to the tests of the archive and the fault rig, and to `fill.sql` of the release folders.
2. Give a coordinator its memory back. It caches no footers, but `lendable_bytes` now sets 64 MiB of its 1 GiB aside for them, where it set 16.
3. Time the cached close, since a scan now makes a look-up in the cache for each column of a file, where it made one. Run the look-ups of `wide` cold, and give `depth.py` files of real width.
4. Say in the changelog that raising the version rewrites most full files, or first convert them by patches.
5. Steps 1 to 4 above.
