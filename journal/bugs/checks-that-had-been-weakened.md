# Checks that had been made weaker

Some checks had been loosened to let a change through, and hid bugs. These have been made strict again.

| Check | What it now does |
| --- | --- |
| The regression runner | Runs keys, `serial`, partitions, sequences, indexes and functions. `differences.txt` lists each of PostgreSQL's and Cloudberry's statements that may differ, with its reason. The clock, sizes and statistics excuse only their own columns. On 220bd883 it shows the bugs that it had hidden. |
| The fuzzer | A write that PostgreSQL refuses for NOT NULL or CHECK must be refused, and four tables in ten are offered a CHECK, some NOT VALID. |
| Its overflows | One in a subquery in FROM is excused only if PostgreSQL raises it with the conditions of the enclosing WHERE and of its own ON applied. Those of later joins, and of queries further out, are not. |
| Its `jsonb` keys | A key includes a table's `jsonb` columns. One that is distributed by a `jsonb`, and a partition by one, are tried and must give 0A000. |
| Its `emptiness_probes` | They are disabled for three in ten of the statements on tables of up to 120 rows. |
| `plpgsql.sql`, `sequences.sql` | Have their two cases of an unused subquery back, with the forms that must make no call. |
| `faults --features` | Allows 40P01 only beside another client, one of the two changing partitions. It allows 58030 only for an export during a failing disk, which is the truth. |
| The recording clients | A write may get 40001 only near a fault, or beside another client's write if it is REPEATABLE READ or both change definitions. |
| Scripts as views | Queries that call `nextval` or take advisory locks make the round trip too, each run from restarted sequences and freed locks. The two that a view cannot hold expect their 0A000. |
| The temporary table in a failover | Both cases are back, each with its outcome: the session is ended if it was given up, and keeps its table if the leadership only left and came home. |
| Admission | A test bounds a large query's wait under a stream of cheaper ones. |
| The syntax fuzzer | Demands PostgreSQL's SQLSTATE. Another is allowed only if one server gives the other's very error once a token is mended. One statement in 1,000 may be refused. It found [one bug](a-call-in-a-missing-schema-blamed-the-function.md). |
| `put_back_an_old_disk` | Believes a report that a restore has made void, as the leader does. If the segment then never recovers, every copy must refuse. `power_cuts/staged.rs` stages it. |
| `DiscardWhileBehind` | Is planted again. None of 30,000 seeds meets it, since no random fault loses a member's disk. `staged.rs` loses the primary of a mirror that has no manifest. |
| A packed table's fallback | May broadcast at most ten times the rows that would have been moved. The close's worst is 9.1. The bound of a plain broadcast, one, would take other plans. So this is still weaker than the check was before tables were packed. |
| The two races | `bugs/_held.py` relays the standbys' requests and holds chosen ones. With each bug planted, its test failed in three runs of three. A slow machine makes one wait longer, and the other stage its moment again. |
| The isolation specs | The list says how many of a spec's permutations may differ, and which must equal a serial order. It used to excuse whole specs. That found [one bug](a-function-did-not-wait-for-the-drop-of-its-schema.md). |
| `mixed_builds.py --scripts` | It had left a script in silence after any statement that took a minute, even one that succeeded, or hung only in the new program. Now only a failure ends a script, a hang is a fault unless the old program hangs there too, and what is left out is printed. It also excused any outcome of a statement that both programs refuse; now only 55000 is allowed for 0A000. |

## Cloudberry's expected files

PostgreSQL gets a plain table for Greenplum's partitions, so it cannot say which statements on them should fail, or what a partition holds. For those, and for `median` and `decode`, the runner
finds the statement's output in the expected file. That has an error or rows, but no SQLSTATE. A statement that agrees is kept, so later ones see its effect. After a refusal the table is no longer
Cloudberry's, and only PostgreSQL judges it, until it is made again. About 2,200 statements are now judged so, and about 450 by neither. It found bugs in [`decode`](decode-made-calls-that-its-case-would-not.md) and in [open ranges](open-ranges-had-to-be-written-in-order.md).

## What is still not compared

- Storage options and ENCODING clauses are still taken out. Functions that return a plan's text, and listings of built-in objects, compare no row.
- Three of Cloudberry's largest expected files were not at hand: those of `qp_derived_table`, `qp_olap_mdqa` and `qp_olap_window`.

## The isolation specs

For the statements that Ledgerline supports, all specs give PostgreSQL's outcome or a retryable error, but for these seven. Neither kind loses or invents a row.

- **Five wait for a reader** in PostgreSQL, and then cancel, time out, deadlock or look at the wait. Readers take no locks here, so the statement succeeds. To match, every read would have to ask the leader for a lock, and would lose it in a failover.
- **In two, ON CONFLICT goes past an open UPDATE of its key**, which may then get 23505 at COMMIT. The runner checks that this equals a serial order. To match, every ON CONFLICT would wait for every open UPDATE of a key in its table, and deadlock where PostgreSQL does not.
