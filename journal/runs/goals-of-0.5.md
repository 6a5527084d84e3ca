# The goals of 0.5, one by one

An independent review tried what 0.5 set out to do for failures, migrated SQL, partitions and incoming data. It used a release build of db486d6c7, at a load of 75 to 340, so no time here is a benchmark.
**Nothing was lost and no answer was wrong, but several goals are not met.** Runs that name no command used scripts that are not in the repository.

## Failures

| Run | Result |
| --- | --- |
| `faults --clusters 1 --close '--rows 2000000 --decks 100 --seed 214 --draw 9531' --full-disks --seed 530101` | Passed, and all four faults fell within the close. Reads stopped for 1.8 to 6.4 s, and commits for 2.8 to 6.3 s. The cluster was whole 13 to 72 s after each return. None of 9,086 distinct answers was wrong or failed. The slowest figures came at the highest load, on under one core. The disks were padded to 90%, and not filled with rows. |
| `faults --clusters 1 --only depose_amid --faults 3 --seed 530103` | Passed. Ten open transactions and a CREATE TABLE AS committed while the leader was killed, paused and cut off. |
| The first reproductions of the rebuild that does not fit, and of 58030 | Neither shows. |
| That of [the refused rollback](../bugs/a-rollback-is-refused-for-ever-after-a-second-loss-during-a-rebuild.md), twice | **It could not tell.** The second run showed why: the segment is now rebuilt from the archive, with all 4.8 million rows, so there is nothing to roll back. The repository's form, which forces a rollback, passed. |

The runbook was not followed again. [That was done](fault-checks.md#f4c10c37) at about f4c10c37.

## Migrated SQL

| Run, beside PostgreSQL 15 | Result |
| --- | --- |
| The first four reproductions of functions | None shows. |
| 55 statements on letters, functions and types, by psycopg | 50 agreed, and the other five are below. A table with a domain, an enum, a generated column and a partial key also held in a clone, the past and a dump. |
| Ten reports of 100,000 rows at once, with and without a temporary table | Every row was right. No process passed 139 MiB. |
| `regress.py --only domain enum`, of 15.18 | Of 584 statements, 514 agreed, 51 were refused, 9 differ as listed, and 10 are not run. |
| pagila at 5ba5a57, through `pg_dump`, with `tsvector` as text | All 22 tables and 5 of 8 views give PostgreSQL's rows. **Three views need CREATE AGGREGATE.** Triggers, ALTER INDEX ... ATTACH and a partition's own foreign keys are refused. |
| AdventureWorks for Postgres, likewise, with `xml` as text | **29 of 68 tables were refused**, for a default that calls `uuid_generate_v1()`. With `gen_random_uuid()` instead, all 68 hold PostgreSQL's 759,239 rows, and 80 of 89 views agree. Eight need `xpath`, and one `crosstab`. |
| Flyway 13.13 | `migrate` works. **`clean` gives 0A000** for `oidvectortypes`. |
| Liquibase 4.33 | **`generate-changelog` gives 42883** for `pg_sequence_last_value`. |

These goals are not met either:

- A CHECK whose function reads a table and raises a notice is accepted, and then an INSERT gives 0A000.
- 0A000 also comes from a function under LATERAL that has a statement before its RETURN QUERY, from `SET timezone` on one that is called for each row, and from `initcap` under ICU.
- `pg_stat_database` counts only sessions. `gp_query_history` has neither processor time nor bytes read.
- [Calls are still made while binding](../calls-in-the-plan.md#the-steps), and their two known issues are open. `sql/src/routine` and `session` were to shrink, and grew from 19,463 lines at f1b01b6e to 20,399.

## 100 tables of ten years' daily partitions

**They do not fit the default caps.** With four columns each, the 76th CREATE TABLE gave 54000, for the catalog's 256 MiB. With one file in each partition on one segment, the 21st load gave 54000.
The first 20 answered rightly. In a second run, four further loads over 40 s were refused too, while single rows went in.
That error blames the role's open transactions and temporary tables, though it had only the refused statement, and advises committing more often.

## Incoming data

A PostgreSQL under pgbench and bulk updates was followed beside the close, on 2 million events with reuse off. The hosts of the leader, of a standby and of neither were killed in turn, and the publisher crashed twice.

| Decks | Kills within the close | Result |
| ---: | ---: | --- |
| 30 | 1 of 3, so it was run again with more | The balances added up in 44 distinct snapshots, the tables ended equal, and all 3,000 answers were right. |
| 130 | 3 of 3 | Likewise, in 45 snapshots and 13,000 answers |

No rate was timed, for want of quiet cores: see [subscriptions](../subscriptions.md#results) and [batches](../batches-of-inserts.md#on-cores-of-its-own). Iceberg's tests were read, and not run.
