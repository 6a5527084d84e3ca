# Partitions, a table's segments, and the layout in the log

## The problem

An independent review asked what would resist partitions and online growth, and found three things. A table had one
storage, read in 17 files. The number of segments was one figure for every table, taken from the configuration file. And
homes were arithmetic on the number of hosts, so adding a host would have changed the home of every mirror.

All three are stored forms, which release 0.1 freezes. So they changed first, before there is SQL for partitions or any
moving of rows. Nothing here was chosen by measurement: the alternatives below were weighed by reading, and not built.

## A table is a list of partitions

`Partitioning` is a key and a list of bounds with a storage each. An ordinary table has no key and one default partition.
One structure, `PartitionIndex`, both refuses overlapping bounds when the catalog changes and routes rows by binary search.

- **One table, not a table for each partition**, as PostgreSQL has. A scan of 3,000 partitions is then one plan node, and
  the segments' store did not change at all, since it already kept storages apart.
- **A row id** is a position in the partitions' files laid end to end. Giving the partition bits of its own would have
  capped both partitions and files. The price is that pruning must keep the positions of the files that it skips.
- **An insert keeps at most four files open**, and admission reserves for that many. It holds the cap, but rows that
  arrive mixed over more partitions make small files for compaction to merge. Sorting such a load first is still to do.
  Routing also makes a `Value` of each key, which a table without a key never pays for.
- **Compaction** works on one partition at a time, so it never mixes their rows. **Statistics** and sizes are of the whole
  table, and a commit record names all the storages of a table that it wrote.

## A table knows its segments

A table lies on the cluster's first `segments`, as in Greenplum, and the consistent hash is taken over that number. A table
on fewer than the cluster has is *narrow*. `SET ledgerline.table_segments = 2` makes new tables so, for tests.

The obvious design gives every stage its own number of segments. But the grid of relays, the run-time filters and the
argument against deadlock all assume one set. Instead every stage still runs on all segments, and those that a table does
not lie on scan nothing. Only three things know the difference:

- A locus records the number that its keys hash over. Tables on the same number are co-located. A narrow table that is
  joined to any other is redistributed, even where moving the other side to it would be cheaper.
- `Routing::Narrow` brings inserted rows to the first segments alone. A segment that gets a row of a table that does not
  lie on it fails the statement.
- A narrow replicated table is read on one segment that has it, and moved from there. A DELETE runs on every segment, and
  finds nothing where there is no copy. That is sound only while no such empty result is used elsewhere, which a
  decorrelated subquery would do through its CTE, so those scans are pinned to a segment with a copy. That was the only
  such path that reading found. The first run of `narrow_tables.sql` found another: a segment without a copy built an
  empty run-time filter and dropped the rows that it should have broadcast, so too few rows were deleted. Filters no
  longer cross motions in such a statement. Stages of their own width would remove this class of mistake.

Costs still assume that rows are spread over every segment. A log of rejected rows must lie on all of them.

## The layout is in the log

`ClusterLayout` holds the hosts, each segment's homes and each coordinator's host. The first leader's first entry founds it from
the file. `LayoutChange` adds a host with its segments, moves a home, retires a host or moves a coordinator, and each is
checked when it is applied.

Moving a home needed no new protocol. It only reorders a segment's copies, so the new home looks like a host that has come
back empty, and the watch backfills it, hands the role over and drops the old copy.

The first simulation of a move demanded a commit on the segment during each, and failed. The test was wrong: a move takes
under three seconds, and in 4 of 20 seeds the random clients began no write to that segment until it was all but over. The
demand now stands for every seed with a client that always writes, and no pause between commits may reach a second. The
longest was 620 ms.

Probes were arithmetic on the file in each segment process. Sending each process the whole layout would cost the square of
the cluster's size, so the leader works out each copy's targets and sends them when its report shows another version. A
process therefore begins to probe one heartbeat later than it did.

A host's address in the log is only a fallback. Files may give different addresses on different machines, and a test of cut
links relies on that.

### What the seal still protects

`ConfigDigest` no longer decides where data lies. It stays, unchanged, because a process must know who it is before it can read the
log: a host or coordinator is its position in the file, and `segments_per_host` gives its ports. A file in another order
would have one host run, or delete, another's copies.

### What is not done

**Nothing outside tests sends any change but `Found`.** The others have run only in unit tests and the simulation, and no SQL
makes a partitioned table. Insert, scan and delete over several partitions are tested on tables in memory; compaction,
statistics, sizes and TRUNCATE over several have never run. Growth still needs:

- a seal that accepts a file with more hosts, and a way for a new host to learn its id. Segment processes, relayed
  heartbeats and COPY's load folders still find hosts only in the file;
- for a coordinator to really move: `MoveCoordinator` changes the record, but hosts start coordinators, and Raft finds its
  members, by the file. Raft's own membership change and new certificates are needed too, and the history should note
  the host of each election, which it now looks up;
- a `layout_version` that a rewound log cannot use twice, or a copy that outlives the rewind would keep its old probes;
- choosing new homes, throttling the moves, and moving rows so that a narrow table widens.
