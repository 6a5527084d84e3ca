# Advisory locks are a transaction's locks, and a dump carries distribution as a label

## The problem

A connection pool, a migration tool or `pg_dump` stops at the first thing that is missing, however small. Most of these were empty catalogs and settings that change nothing. Four needed a design.

## Advisory locks

They must be the whole cluster's, so they are on the leader. A table of their own there would have been simplest, but a session that holds one and waits for a table,
while another does the opposite, would then wait for ever. So they are in the table of all locks, held by a second transaction of the session, which never writes.
The leader is told which two transactions are one session's, and its search for deadlocks passes from one to the other. Leases, failover and releasing in order came with the transaction.

Writing them to the log would let them outlast the leader, at the price of a commit for each. We did not. A session that has lost one is ended, as it is in PostgreSQL when its server fails over.
Its writes go over the same link as its locks, so none commits after the loss.

An expression cannot wait, so the session makes the calls itself before the query runs. That is right only where a call is made exactly once, and other places are refused.

## Exported snapshots

A snapshot is a whole state of the log, and a coordinator keeps only those that its own sessions have pinned. So a commit's number is not enough to import one.
The importer fetches the state from the exporter's coordinator, pins it, waits until the leader has heard of that, and then checks that the export is still there.
That takes up to 200 ms, once for each worker of a parallel dump. Pinning every export on all three coordinators would have made exporting fail while one is down.

## Distribution in a dump

PostgreSQL's `pg_dump` does not know of it, and a restored table would be spread by its first column. Its unique keys might then be only hints.

| Option | Against |
| --- | --- |
| A `pg_dump` of our own, as Greenplum has | A fork of a large program, for one clause. |
| A storage option in `reloptions` | PostgreSQL would refuse every CREATE TABLE, and `pg_dump` has no switch to leave options out. |
| **A security label** | It is not what labels are for. |

A label is written straight after its table, before any rows, partitions or keys, and `--no-security-labels` leaves it out.

## Sizes in `pg_class`

Tools read `pg_class` all the time, and most do not want sizes. So the segments are asked only by a scan that shows one, and only for 2 s, so that the catalog can be read while a segment is down.

## What a dump holds

- A table's or a materialized view's distribution is dumped as `SECURITY LABEL FOR ledgerline ON TABLE t IS 'DISTRIBUTED BY (id)'`, which restoring carries out.
- An external table is a foreign table of the server `gp_exttable_fdw`. Its definition is dumped, and not its files' rows.
- All rows pass through a coordinator as text. Each job that connects to another coordinator than the first takes a copy of the catalog there, about 1 KB for
  each partition.

## What each tool is shown

Each of these has a test in `crates/cli/tests/sql` that runs the real program.

| Tool | Its test |
| --- | --- |
| psql, psycopg, SQLAlchemy, pandas, asyncpg, [JDBC and ADBC](../docs/compatibility.md#jdbc-and-adbc), `pg_dump` | Queries, loads and reads metadata |
| dbt, SQLMesh | Builds and merges models |
| pgAdmin 4 | Opens each kind of node and its tabs, the dashboard, the grid and the query tool |
| psqlODBC | Reads columns, indexes, and primary and foreign keys |
| Sequelize 6 | Syncs and alters models, and reads the fields of errors. `ENUM` columns are refused. |
| postgres_fdw | Imports a schema, and updates and deletes row by row |

The test of DuckDB's extension plays its part, by its source: ATTACH, parallel scans of one snapshot, INSERT, and UPDATE and DELETE by `ctid`.

The client's encoding covers statements, parameters, results, messages, and COPY from or to the client.
The tables are those of the WHATWG Encoding Standard. They accept a few bytes that PostgreSQL's refuse, have GB18030's edition of 2022, and read a dozen signs
of `BIG5` and one of `EUC_JP` as their look-alikes.
Where else they disagree with PostgreSQL's, the character is refused: `BIG5`'s kana, Cyrillic and radicals, two of `KOI8U`, five signs of `SJIS`, and JIS X 0212
in a result in `EUC_JP`.

The numbers in `pg_current_snapshot()` count commits, and a catalog's `xmin` is a digest of its row. In `pg_stat_all_tables` and its kin, only rows are counted.
An output that casts `regtype[]` to `text[]` is sent without a prefix of bounds, such as `[0:1]=`.
