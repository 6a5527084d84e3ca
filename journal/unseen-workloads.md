# Workloads that we have not seen

## The problem

Ledgerline was tuned on two workloads of its own and on TPC. That says little about the next one, where a single query
that is thirty times slower than it should be takes most of the machine. So a third was written before the planner was
read: `bench/workloads/thaler`, a bank, with composite keys, tables that lie on no key and in no order, mostly NULL foreign keys, and
as-of and OR joins. About a hundred throwaway queries on the same tables tried further shapes. They are not in the repository.

    bench/benchmarks/close.py --workload bench/workloads/thaler --rows 20000000 --decks 2 --via sql

Unless it says otherwise, a figure is the processor time of one query alone, summed over all processes, at 20 million postings
on 4 hosts x 2 segments. DuckDB had 8 threads. **Each is one run, on 32 cores with a load of 80 to 230 from other work.** One
plan took 373 and 663 ms minutes apart, so only factors of two or more mean anything.

## First contact

| Against DuckDB's processor time | Geometric mean | Over 3 x | Worst |
| --- | ---: | ---: | ---: |
| Thaler's 24 queries, at `6439027` | 0.90 | 0 | 2.7 |
| 62 other queries | 1.58 | 13, and one cancelled at 10 s | 37 |
| Thaler, at `e1da4e3` | 0.64 | 0 | 2.2 |
| The same 62 | 0.85 | 3 | 5.9 |

DuckDB did not finish one of the 62 in 12 s, and it is left out. The second pair of rows also has the gains of
[less work for each row](work-per-row.md), and is no longer a test on unseen queries. Of 36 more that were written halfway through, 6 were over
3 x, and one of two written last was 35 x. So there are surely more.

No answer was wrong. One differed from DuckDB's: an average of intervals, where a check of one group gave PostgreSQL's value.

We expected the cliffs to be in joins and motions, since the workload was built against those. Most were in **expressions**:
whatever the first two workloads had not used went through the loop for one row at a time.

## What was changed

| Shape | Cause | Remedy | Before, ms | After | DuckDB |
| --- | --- | --- | ---: | ---: | ---: |
| `ln`, `sqrt`, `power` of numerics | 100-place big integers | 128 or 256 bits, declining if unsure of a digit | over 10 s of wall time | 946 | 160 |
| LIKE with patterns from a table | compiled for each row | once a batch | 20,664 | 830 | 552 |
| `id > (SELECT max(id) ...) - n` | nothing reached the scan | the bound is a run-time filter | 184 | 32 | 5 |
| A join on `holder = id OR partner = id` | every pair was tried | one side is read once for each key | 3,550 | 43 | 4,312 |
| `avg(x) OVER (PARTITION BY channel)` | every row moved and sorted | group, and join back | 6,091 | 1,501 | 606 |
| `month + interval '1 month'` as a key | row by row | a table of days | 7,030 | 1,631 | 711 |
| `date_trunc('week', at)` and `extract(week ...)` | the same | the same | 1,985 | 255 | 724 |
| `sum(CASE ... THEN amount ELSE 0 END)` | a scale for each value | a filtered sum, and the zero afterwards | 1,659 | 365 | 482 |
| The last postings of one account in eight | each half of the key let all through | a filter on the whole key | 4,072 | 837 | 7,516 |
| Sums by customer, with names | text keys for every row | groups completed before the join | 5,572 | 2,891 | 2,124 |
| `sum(amount / n)` | row by row | a loop of its own | 2,461 | 1,420 | 247 |

The column "After" has those other gains too. Three more changes are not in the table, because Thaler is not in time order or their gain was within the noise. A test of a month, day or
year becomes a range of the column. A join on `at::date` filters the scan of `at`. And a partial aggregate no longer takes hits on
one hot key as a sign that growing would pay: on one query it held 98 MB to remove 5% of its rows, and with the new rule for growing holds 12.

Kestrel's 16 plans are the same but for one grouping fewer in a ROLLUP. Its deck took 6.2 and 6.3 processor seconds at 15 million
events, against 6.5 and 6.5 without these changes. At `fd99dc9`, 28 of TPC's 121 plans had changed. By the rows that their
operators output, none grew by more than an eighth, and every answer was right.

## Under load, on a quiet machine

40 clients and the writer, on 32 AMD EPYC threads that ran nothing else: three rounds in turn, at seed 1 and draw 1. Thaler had
30 million postings and two decks, and Kestrel 50 million events and ten. The two commits differ by a few other changes too.

| Queries an hour, median and range | Before (`2fc4e6c`) | After (`e1da4e3`) | DuckDB, 64 GiB |
| --- | ---: | ---: | ---: |
| Thaler | 96,920 (94,777 to 107,388) | 150,804 (140,371 to 152,937) | 50,333 (45,550 to 50,767) |
| Its short queries' p95, seconds | 2.68 | 1.26 | 3.35 |
| Kestrel | 467,714 (460,083 to 485,152) | 466,322 (459,132 to 489,062) | |

No query failed, and no primary passed 204 MiB. The answers of one run of Thaler were checked, and all were right. Do not read
3 x DuckDB as typical: it spends about half of a deck's processor time on two queries, the as-of subquery and the OR-join.

## What was tried and dropped

- **Making the sum of numerics quick**, in place of rewriting `ELSE 0`. It took the query from 1,659 to 1,058 ms. Values of 32 bytes
  are slow to make and merge, however they are added. The quicker sum stays, for quotients.
- **Filtering by each half of a composite key, even when the estimate says that it will not help.** That took a look-up of 15 accounts
  from 655 to 74 ms, and did nothing for one account in eight. A hash of the whole key does both, at 82 ms for the first.
- **Estimating that NOT IN's test for a NULL keeps every row**, in place of one in twenty. The search then put that test last,
  after a gather. It is now a half.

## What is weak

- A quotient of numerics costs some 60 ns on that busy machine, and queries of nothing else are 5 x DuckDB's, which divides floats.
- `count(DISTINCT (a, b))` spells each row as text: 4 to 5 x.
- Grouping 20 million rows in random order into 400,000 groups or more moves every row, and costs 2 to 3 x.
- Admission does not know what a run-time filter spares beneath a window or grouping. So `find_family`, which takes 80 ms, waited
  3 s among the heavy queries under 40 clients.
- Statistics have no histogram. `amount < 0` was estimated at half of its rows.
- An OR-join still tries every pair unless each arm equates the same values of one side, and the other side is a filtered table.
