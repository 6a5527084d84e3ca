# Late materialisation: fetching columns for the rows that survive

## The problem

Every operator carried every column that the client would get. On `bench/workloads/wide` (3 million rows of 100 columns, 2.3 KB a row),
`SELECT * ... ORDER BY event_time DESC LIMIT 10` decoded the whole table in order to keep ten rows. The latest row for each key sent
the table through a motion and spilled it, and `OFFSET 20000` filled a disk. Admission judged those queries by that work,
so with 40 clients they waited among the heavy ones.

## The options

1. **A semi join on the row id**, as DuckDB does for a small top-N: scan the keys, then scan again with the ids as a run-time filter.
   It needs no new operator. But a row id means something on only one segment, the second scan loses the order, and the rewrite comes
   before any estimate, so it cannot say whether a window or a join drops enough. Not built.
2. **Lazy columns in batches**, as Velox has. They need no planning, but end at the first sort, spill or motion, where the cost was. Not built.
3. **A `Fetch` operator, placed by cost after the motions.** Built: `planner/src/place/fetch.rs` and `executor/src/operators/fetch.rs`.

For each scan, the planner walks up through the operators that only pass columns on. At each step it compares fetching there with
scanning and carrying. If rows have left their segment, an explicit motion takes their addresses back, as it does for a DELETE.
A plan that gains a fetch is placed a second time without the weight of the fetched columns, since otherwise its joins and motions
would be chosen, and its admission decided, for rows that it never moves.

A block is read and checked whole, so fetching one row of 100 columns takes about 0.4 ms. That gives the two rules of safety:

- Rows without an order are sorted by row id first. Each block is then read once, and a bad estimate costs only that sort and a motion.
- Rows with an order are fetched at random, so only above a limit, and are costed at the limit and not at the estimate.

## What a scan is told

A top-N shares a bound with the scan beneath it (`columnar/src/scan/top_n.rs`). The first version, `8d9c4779`, had the scan keep the best keys
of its own output, which is wrong as soon as a filter or a join lies between. The bound now comes from the rows that reach the sort.

A partial aggregate of counts, minima and maxima takes them from the zones of each file or block that has no deleted row and passes the
filters whole (`totals.rs`). Text is always scanned, because its zones hold eight bytes. Neither changes the plan, so each segment decides alone.

## Measurements

Processor milliseconds over all processes, for one query at a time on 8 segments, on a VM of 8 cores. Each column turns on one more rule of
the same build. Answers were the same in every column.

| Query | Neither | `late_materialization` | And the scan's two rules |
| --- | --- | --- | --- |
| `newest_events`: `SELECT *`, the last 10 | 6,652 | 63 to 74 | 24 |
| The same with `OFFSET 20000` | filled the disk | 113 to 127 | 88 to 117 |
| `shipper_page` | 5,668 | 73 to 84 | 83 |
| `last_known_state`: DISTINCT ON, then a page | 95,872 | 416 to 487 | 448 to 474 |
| `stuck_parcels`: `row_number() = 1` | 22,155 | 247 to 320 | 243 to 280 |
| `claims_export`: a join, then a page | 2,222 | 111 to 141 | 110 to 154 |
| `freshness`: counts and extremes | 62 | 55 to 71 | 6 to 9 |
| A join whose residual keeps 179 rows of 3 million | 6,210 | 437 | 423 |

Those figures are from before [text was stored in larger blocks](text-storage.md). On the narrow workloads, alternating each query with the rules and without showed
no difference beyond the noise of about 10%, apart from one mistake, which is described below.

With 40 clients and no writer, one run of 4 decks gave 22,800 queries an hour with those rules, and 30,200 once text was costed by its length. The 95th
percentile of the short queries was 6.4 and 4.7 seconds. That is all `search_recent_notes`, which takes half a processor second and so waits among
the long queries; every other short query was under 1.2 seconds. Forty clients that sorted, joined, windowed and paged whole wide rows
had no failure, and no segment passed 202 MiB, so the failure for memory that was once seen on another wide table was not reproduced. A later run, with a writer and with other work on text and windows, gave 38,600
queries an hour, no failure, and the same 4.7 seconds.

## Wrong guesses

- The first cost test asked a fetch to halve the cost. The join in the last row is estimated to keep a ninth of its rows, which touches every block, so it
  stayed at 6 seconds. For wide rows in the order of their ids, the test now counts only the sort and the motions as at risk.
- Narrow columns were at first fetched late after any selective join. `reconciliation/carrier_match` has a join that keeps 90 times its estimate, and went
  from 521 ms to 965. Without a limit, the columns must now come to 128 bytes. The cost of the sort and the motion had also left out the columns that are not fetched.
- `SELECT upper(payload) ... ORDER BY t LIMIT 10` still read `payload`, because the projection lies beneath the sort. `projection_after_limit` moves it: 1,135 ms to 77.
- The long waits under load looked like an error in admission's estimate of memory. They came from its estimate of work, in both directions. Top-Ns
  were really heavy, and searches of long text were costed as if the text were short, so they clogged the class of the smallest long queries. Text is now costed by its length.
  A bare `LIMIT 10` over a join was costed as the whole join: it took 30 ms alone, and waited 23 s among 40 heavy queries. What a limit ends early is now costed at ten times
  the share that it should need. The price is that a filter which matches nothing is admitted as short, and then scans the table.
- Ordering a scan's filters by the length of their text gained nothing on `search_recent_notes` (83 ms against 80), and was removed.

## What is left

- An expression that can fail, such as a division or a cast, stays beneath the sort so that it [fails as it does in PostgreSQL](long-texts.md). It is computed for every row, and it keeps the bound from the scan.
- A bound does not cross a motion or reach a join's build side. Nothing is fetched through UNION ALL, a stored WITH query or a grouping, nor in an UPDATE or DELETE.
- The planner does not know what the totals save, so admission still judges those queries by a scan of their columns. A block with one deleted row is scanned.
- Rows that an outer join extended with NULLs all go to one segment to be fetched.
