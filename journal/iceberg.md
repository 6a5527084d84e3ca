# Iceberg tables, and partitioned exports

## The problem

A folder of Iceberg gave 0A000, since its files hold rows that were deleted or never committed. [The manual](../docs/external-data.md#iceberg) says what was built.
The aim was right answers. Nothing here was timed, and unless a number is given, an option lost by reasoning and was not built.

## The library

| Option | Why it lost or won |
| --- | --- |
| `iceberg` 0.11 | It needs Arrow and Parquet 58 beside our 60, and a second `reqwest`, `roaring` and `zstd`. None is optional. |
| `apache-avro` 0.23 | It added 22 packages to the lock file, three of them macros with their parsers. |
| `serde_avro_fast` | Its licence is the MPL, which `deny.toml` allows only by exception. |
| **`arrow-avro` 60, and `serde_json`** | It is of our own Arrow's release, and adds two more packages. |

**Its file reader could not be trusted.** Of 212 manifest lists with one byte changed, one made it spin for ever, on a block that had more bytes than its records, and one gave no rows and no error.
It also takes a file that is cut within a block for a shorter file, which for a manifest list is a wrong answer. The first test of a cut file had passed only because manifests' entries are counted.
So `avro.rs` reads the blocks, and the library only decodes records. A manifest list that is cut exactly between two blocks is told by the totals in its snapshot's summary.
Of 324 more such changes, none hung. One gave another count, since an uncompressed Avro file has no checksum and the changed record was still valid.

Files that were made to be large showed no crash, on a coordinator with a cap of 1 GiB:

| Manifest list | Result |
| --- | --- |
| A block that inflates to 400 MB, or says that it will to 4 GB | 53200. The second is now refused before anything is allocated. |
| A schema of 100 records, each of which holds the last by its name, within 100 arrays | 53200, after taking all 727 MiB that were spare. No schema of Iceberg's names a record twice, so that is now refused. The guess that it would overflow the stack was wrong. |
| An array of 2³¹ values of the type `null`, in six bytes | 22P04, but only after 13 s of one thread for each record. No schema of Iceberg's has an array of values that take no bytes, so that is now refused, and a length is bounded by its block. |

`fuzz/` has a target, `avro_file`, which has run only as a test and not under libFuzzer.

## An Iceberg scan is a Parquet scan

Only the coordinator reads metadata. It gives the existing leaf a list of files, the id of each column, and for each file its constant columns and its position deletes.
So pruning of columns, conversions, the memory of wide row groups and the rules of the load folder are those of any Parquet file.
The price is the leaf's limit: the list is in every segment's plan, so at most 20,000 files may remain after pruning.

| Deletes | How | Why not otherwise |
| --- | --- | --- |
| By position, and vectors | A bitmap in the reader of each data file | A join by path and position would move every row. |
| By equality | An anti join, which the coordinator adds to the plan, with the files' sequence numbers and partitions as constant columns | A set in each reader would grow in memory with the data, and read each delete file for each data file. The planner reduces the deletes to one row for each key by itself. |

A struct is read as JSON, whose keys would have been the names in the *file*. After a nested rename that is a wrong answer, so nested fields go by id too.
The names of folders are ignored, since they keep the names that partition fields once had.

## One value for each field

An independent test found that a value changed with its source: a file of an older type, a partition, or a default. Each had its own way to the declared type.

| Option | Why it lost or won |
| --- | --- |
| Demand the table's own type | It refuses declarations that work, such as `int` for a `long`. |
| Read the table's type, and cast in the plan | A cast rounds and cuts where a load must not, and quotes hidden values. It is used only where it does neither, to come after equality deletes. |
| **Make each value a file's value of the table's type** | Chosen. One conversion follows, with one set of checks. |

## A delete file that many data files share

| Option | Why it lost or won |
| --- | --- |
| Skip row groups and pages by their bounds | Not enough. Spark puts millions of deletes in one group, and cuts a page's bounds to 64 bytes, which paths share. |
| Merge with the data files in the order of their paths | A file that is not sorted would be found out only after its deleted rows had been returned. |
| Keep all positions for the scan | Memory would grow with the data. |
| **Gather for the next files, up to 8 MiB** | Chosen. It needs no order. A segment reads the file again for each 64 million of its rows at most, if they are in large files. |

## One snapshot

The snapshot is found when a statement is first planned, and kept in its view. A write that is bound and run again for a row lock takes a new view, so it is handed on with the statement's locks.
Manifests are read again for each attempt, since they never change. A test's catalog gives another version at each request, and counts the requests.

## Catalogs and moved tables

A URL in a statement would let its author make the coordinator call any server, and a token in one would reach logs and dumps. So a statement names a catalog, and the host's environment has the rest, as for buckets.
Credentials that a catalog offers are not used. Each statement asks for its token, the configuration and the table, and nothing is cached.

A file in a bucket may name no file in the load folder. That was first checked only for data files, so a bucket's metadata could have shown a local table by naming its manifests.

Metadata has absolute paths. If a table is named by a file in its own `metadata` folder, paths within its recorded location are taken to be within that folder's parent. So a table can be copied into the load folder.

## How it was checked

`iceberg_tables.py` has Spark 3.5 with Iceberg 1.9.2, and pyiceberg, write tables and read them back. The tables and those rows take 120 KB, so the tests need neither program.
They have columns that were renamed, swapped, widened, dropped and added again, three partition specs, position deletes of both granularities, vectors, equality deletes, a default, a name mapping and a rollback.
Each of 28 conditions must give the writer's rows, and prune or not as stated. The REST catalog there is the test's own.

`bench/robustness/iceberg_catalog.py` runs Apache Iceberg 1.9.2's own REST server, with Spark 3.5 as its writer. Spark makes random changes: inserts, deletes, updates and merges on read, columns that are added, dropped,
widened or renamed, partition fields, rewrites of files and manifests, and a move to version 3. After each, the whole table and a condition on each column must give Spark's rows.
Three seeds, of 50, 18 and 24 changes, showed no difference, and nothing had to be mended. They had six renames between them.

It then pauses a primary, starts a SELECT or an INSERT, has Spark commit another snapshot, and kills that primary's host, which is the leader's or another. All four ran twice, and gave the first snapshot's rows.
Three earlier forms of that check were wrong:

| It | Why it showed nothing |
| --- | --- |
| Killed a host between two fetches of a cursor | A query that reads files is not resumed once it has sent rows. It gives 40001. |
| Held an upsert at a row lock | One that reads files waits before it is planned, and so rightly read the later snapshot. |
| Paused the primary before an INSERT into a new table | The same, since it waited for that table's statistics. |

That server asks for no token and has no prefix. **No catalog with OAuth has been tried**, nor a table that Flink or Trino wrote.

## PARTITION_BY

| Option | Why it lost or won |
| --- | --- |
| Each segment keeps a file open for each value | Memory grows with the values: a row group is up to 16 MiB, and a bucket's part 8. |
| Each segment sorts its own rows | No rows move, but ten years of days on 192 segments make 700,000 files, which no statement could read. |
| **Redistribute by the columns, and sort** | One open file, and one writer for each folder. With fewer values than segments, some segments are idle. |

A name's count is that of its own folder, since a reader may list only some folders. The whole is hidden while its root has the drafts and lacks `_SUCCESS`.
That relies on the folder having been empty, so a writable external table refuses the option. That was not enough, and [a manifest](export-manifests.md) replaced it.
