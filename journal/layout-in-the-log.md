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
  arrive mixed over more partitions make small files for compaction to merge. Such a load is [now sorted first](partitions.md).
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

### How processes learn it

At first only the leader read the layout. Segments, host processes and Raft still took addresses from the file, so no change
could run on real processes. Two ways were weighed, and only the second was built:

- **Addresses in each message**: in heartbeats for the copies, and in Raft's membership for the coordinators. But a coordinator
  must find its peers before it can read the log, a host must know whether to start one, and `status` must work with no
  leader. Each would have needed a copy on disk anyway.
- **One copy on each host.** The host process fetches the layout when its assignment shows a later version, and writes it to its
  folder. Its children look at that file four times a second, and amend their configuration by it. So the code that asks
  a configuration for an address did not change. The price is that a paused host process leaves its children behind.

A host that finds no leader asks other hosts, and takes the highest version. Without that, a cluster that stopped just after a
move would never start: two coordinators would wait for the third at its old address.

The file stays as it was at the founding, and `ConfigDigest` still covers it, because founding hosts are named by their
positions there. An added host has the same file, and learns its id by its name.

Adding a segment under writers found a race, in one run of four. A statement runs on the segments that there are when it is planned,
but its snapshot may be older, and stamping the new segment panicked. Such a segment is now stamped as empty. Reading found two more of
the kind, which have no test: a load could give files to a segment that was not in its plan, and log rejected rows on one that its log does not lie on.

### Moving a coordinator

The earlier plan was Raft's own membership change. But ids from 0 to 2 are assumed throughout, and `rejoin` already makes an
empty disk safe by hearing from both others, an argument that a joint configuration would break. So a coordinator keeps its id, and
only its address changes. What `rejoin` cannot survive is the old process running on.

- Asking the old host to stop it first would fail just when a move is most wanted, with that host dead or cut off.
- Fencing by host fails if a coordinator moves away and back while its first process is paused.
- One counter of moves for the whole cluster would part the two coordinators that stay, for as long as only one knew of the move.

So each coordinator has a generation, and a Raft call is answered only if both sides agree on the generations of those two.
The price of not changing members is that a move leaves two voters until the new process has copied the log.

### Tables of several partitions on real segments

`SET ledgerline.table_partitions = 6` gives ranges to each new table whose first column is an integer. All the SQL scripts run
so against PostgreSQL, and cluster tests cover sizes, statistics, compaction, TRUNCATE, failover and backfill. They found no
fault. The one difference was a script that drops its table's first column, which is rightly refused for a partition key.

### What is not done

- Choosing new homes, throttling the moves, and moving rows so that a narrow table widens.
- A new segment has no copy until its host runs, and queries wait for it, since every stage runs on every segment.
- A change is followed by an empty commit, which half of the hosts of both layouts must witness, so a log that lacks it is refused.
  If the leader fails between the two and all three logs are then rewound, the hosts keep the later layout, and its version can be used twice.
- The history shows a coordinator's present host for its earlier elections too.
- A move does not renew the certificate that clients see, and an added host cannot change its address.
