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
