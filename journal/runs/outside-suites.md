# Other people's suites, by commit

**SQLite's sqllogictest**, all 622 files, at commit e5a0e20, on clusters of 3 x 1. Keys and indexes are stripped, and records that the
corpus marks as not for PostgreSQL are left out. Each query went to PostgreSQL 15 too, and "the same" means names, types and text.

| Queries | PostgreSQL | Ledgerline |
| ---: | --- | --- |
| 5,457,704 | answers as SQLite does | the same |
| 165 | differs from SQLite, mostly where COALESCE or NULLIF makes an integer division numeric | the same |
| 2 | answers | **refused**: an overflow and a division by zero, in parts of a query that PostgreSQL proves it does not need |
| 6,458 | fails | fails |
| 81 | fails on an overflow or a division by zero | answers as SQLite does, without computing that part |
| 0 | | **a wrong answer** |

Two of its statements, which write to a view, are refused too. The tests run a sample of some 19,000 queries. For the whole:

```sh
scripts/test --release --test sql whole_corpus -- --ignored --nocapture
```

**TPC-H and TPC-DS** at scale 1 give PostgreSQL's answers, 22 of 22 and 99 of 99, on the default cluster; both are among the tests.
TPC-H at scale 10 gave DuckDB's answers, with no primary above 121 MiB. See [bench/](../../bench/README.md).

**sqlsmith and garbage bytes** (`bench/robustness/attack.py --seed 4`) ran for a full hour in each round at 09fa00f, on all 32 ports of a default cluster. No process died,
panicked or passed its cap, no intruder got in, and the rows were unchanged.

| Round | Statements | Connections of garbage | Intrusions | Faults |
| --- | --- | --- | --- | --- |
| `--round 1 --secure`: no statement may find anything unavailable | 243,591 | 81,290 | 113,724 | 0 |
| `--round 2`: members forge orders too | 267,762 | 117,906 | 131,931 | 0 |

**PostgreSQL 15.18's and Cloudberry 2.1.0's regression SQL**, at feba0023. No difference was unlisted.

| Statements | All 771 files | PostgreSQL's `rowsecurity` and `privileges` |
| --- | ---: | ---: |
| The same answer | 68,852 | 1,533 |
| The same SQLSTATE | 25,196 | 379 |
| As in Cloudberry's expected file | 2,224 | |
| Refused | 13,591 | 107 |
| Not run | 22,935 | 217 |
| Not comparable | 3,050 | 6 |
| Different, and listed with a reason | 698 | 10 |

At 124d661f, 95 were unlisted. Two were a bug, in `SET TIME ZONE INTERVAL`. Forty came of FORCE ROW LEVEL SECURITY, which bound the runner's role only in PostgreSQL, and is now run only in the files on rights. The others are now listed.

**Ledgerline's own fuzzer**, at feba0023, in four runs from seeds 820000, 821000, 822000 and 823000. They were stopped after 407 rounds, so their closing checks did not run; no log had a panic.
267,143 statements agreed with PostgreSQL, none had a wrong answer, and ten failed.

| Statements | How they failed |
| ---: | --- |
| 1 | XX000, [an open bug](../bugs/a-range-join-breaks-ties-by-a-value-of-both-sides.md) |
| 1 | 53100. A window over a table's join with itself spilled 14.7 GB, and the machine's disk ran short (seed 821081). Whether it needed so much was not looked into. |
| 6 | 72000, since that shortage made the clusters give up their history |
| 1 | A timeout under the round's switches. It takes 0.2 s by default (seed 823067). |
| 1 | 42501 from ON CONFLICT on a hidden row, which is [a known difference](../../docs/row-security.md#unlike-postgresql) that the fuzzer does not excuse (seed 820104) |

The fuzzer sets no `temp_file_limit` for Ledgerline, so give a long run a disk of its own.

## At 5f6cb71f

An independent test of answers ran a release build, on a machine at a load of 100 to 240.

**Both regression suites**, all 771 files, with `--timeout 30`. **The command fails, for two unlisted differences.**

| Of 136,546 statements | Count |
| --- | ---: |
| The same answer | 68,858 |
| The same SQLSTATE | 25,173 |
| As in Cloudberry's expected file | 2,224 |
| Refused | 13,829 |
| Not run | 22,935 |
| Not comparable | 2,840 |
| Different, and listed with a reason | 685 |
| Different, and unlisted | 2 |

The two are lines 1635 and 1645 of Cloudberry's `stats_ext.sql`. They give 42883 for an operator that the runner does not make. They have been listed since, and the suites were not run again.

**The fuzzer**, on seeds 9470000 to 9470093 and 9471000 to 9471121. Time ran out before the 300,000 statements that were planned.
141,807 agreed with PostgreSQL, none had wrong rows, and four failed. Every rule fired, and no process panicked or passed its cap.

| Seed | How it failed |
| ---: | --- |
| 9470080 | 22012 from a subquery that a COALESCE guards. It is a bug, reduced to `a-case-in-a-left-join-to-an-ordered-view-does-not-guard-its-subquery.sql`. |
| 9470023 | 72000. Other work had filled the machine's disk, and the cluster logged that it gave up history. Run alone, the seed had no difference. |
| 9470014 | A timeout under the round's switches, while still making rows. It takes 0.6 s by default. Run alone, the seed had no difference. |
| 9471099 | A timeout under the round's switches, after 435 million rows. It takes 0.2 s by default. Which switch slows it was not looked into. |

**Queries of a month-end close** were compared with PostgreSQL 15, by scripts that are not in the repository.

| What | Cases | Differences |
| --- | ---: | --- |
| Windows, grouping sets, functions, cursors, and a full join of 900,000 wide rows | 50 | Two refusals with 0A000, and the dates that followed a refused DateStyle |
| Filters, joins and windows around changes of the clocks, in nine zones | 8,000 | Six joins fail in PostgreSQL's merge join. In three it gives fewer rows, and with `enable_mergejoin = off` it gives ours. |
| Numerics and PL/pgSQL | 1,015 | None; 51 fail on both |
| JDBC's parameters and metadata | 616 | None; 374 fail on both |
| psycopg's binary values and cursors | 636 | None; 246 fail on both |
| A statement that is prepared before DDL or SET | 121 | In six, a new temporary table takes the place of the prepared one only here. |
| dbt's incremental models and snapshots, built three times | 5 | None |

## At a464069d

**The fuzzer** ran a release build on seeds 9580000 to 9580134, for 50 minutes at a load of 100 to 450. 87,967 statements agreed with PostgreSQL, every rule fired, and ten differed.
All ten were of rounds with `force_probes`, in which [an endless recursion's interpreter](../recursions-on-demand.md) starts at once and races the plan.

| Statements | How they differed |
| ---: | --- |
| 9 | The interpreter won after the plan had called `nextval`, which left a gap. Gaps are unspecified, but they could have failed the tests by chance. So that switch no longer hastens a query that moves a sequence. |
| 1 | An `array_agg` without ORDER BY took the partitions of a window in another order than PostgreSQL's (seed 9580132). The interpreter runs that window as a query of its own, in which nothing shows that the order matters. SQL does not fix that order, and it was left. |
