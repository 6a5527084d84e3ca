# Checks that had been made weaker

Some checks had been loosened to let a change through, and hid bugs. These have been made strict again.

| Check | What it now does |
| --- | --- |
| The regression runner | Runs keys, `serial`, partitions, sequences, indexes and functions. `differences.txt` lists each of PostgreSQL's statements that may differ, with its reason. On 220bd883 it shows the bugs that it had hidden. |
| The fuzzer | A write that PostgreSQL refuses for NOT NULL or CHECK must be refused, and four tables in ten are offered a CHECK, some NOT VALID. |
| Its overflows | One in a subquery in FROM is excused only if PostgreSQL raises it with the conditions of the enclosing WHERE and of its own ON applied. Those of later joins, and of queries further out, are not. |
| Its `jsonb` keys | A key includes a table's `jsonb` columns. One that is distributed by a `jsonb`, and a partition by one, are tried and must give 0A000. |
| Its `emptiness_probes` | They are disabled for three in ten of the statements on tables of up to 120 rows. |
| `plpgsql.sql`, `sequences.sql` | Have their two cases of an unused subquery back, with the forms that must make no call. |
| `faults --features` | Allows 40P01 only beside another client, one of the two changing partitions. It allows 58030 only for an export during a failing disk, which is the truth. |
| The recording clients | A write may get 40001 only near a fault, or beside another client's write if it is REPEATABLE READ or both change definitions. |
| Scripts as views | Queries that call `nextval` make the round trip too, each run from restarted sequences. Those with advisory locks still do not. |
| The temporary table in a failover | Both cases are back, each with its outcome: the session is ended if it was given up, and keeps its table if the leadership only left and came home. |
| Admission | A test bounds a large query's wait under a stream of cheaper ones. |

**Tried and failed.** Planting `DiscardWhileBehind` in the storage simulation again: none of 30,000 seeds meets it, so it needs a staged seed.

**Not yet done.** Cloudberry's list of differences, and its expected files; excusing columns and not statements;
the syntax fuzzer's SQLSTATEs; `put_back_an_old_disk`;
the bound on a packed table's fallback; and the two races that need a held message.
