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
