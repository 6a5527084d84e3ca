# Reusing work

On a busy day most queries repeat, while a batch changes a thousandth of the facts every 10 s. The goals were 4 times the rate when four fifths repeat, and
1.5 times with no repeats. **A release build reaches 3.3, and 1.1.** Two things are kept, both on the coordinator: whole answers, and the groups of costly aggregates.
The code is in `reuse` and `kept`, in `crates/dispatch/src`.

## A release build

`busy_day.py --recent` on `scattered`, with 20 million events, three segments, 40 clients and a batch every 10 s, for 40 s. The cluster had six cores and the clients six
others, on an overloaded machine. With repeats, other work took a quarter of the cluster's cores. Each row is one run.

| | Queries an hour | All processes' ms a query | Gain in each | Goal | Five batches, s |
| --- | ---: | ---: | ---: | ---: | --- |
| Four fifths repeat: off | 228,000 | 68.0 | | | 2.5 to 6.8 |
| On | 747,000 | 21.2 | 3.3; 3.2 | 4 | 2.0 to 5.9 |
| No repeats: off | 278,000 | 72.0 | | | 0.4 to 0.7, and 2.5 |
| On | 314,000 | 64.8 | 1.13; 1.11 | 1.5 | 0.5 to 0.6, and 3.1 |

| The other goals | Measured | Goal |
| --- | --- | --- |
| The last of twenty viewers of `dwell_time`, over one viewer's 95 to 117 ms | 0.96, 1.14, 1.05 | 1.2 |
| Processor time of `shipper_fortnight` when it shares nothing, on over off | 1.01, 1.01, 1.02 | 1.03 |
| The same of `dozen_joins` | 1.09, 1.10, 1.05 | 1.03 |
| Processor time of REFRESH over CREATE's, five batches: `contract_accrual` | 0.27 to 0.31 | 0.2 |
| `history_by_industry` | 0.18 to 0.21; 0.43 and 0.53 when `shipper` changed | 0.2 |
| Sums by day and type, of all events | 0.82 to 0.86 | 0.2 |
| Batches back to back for 25 s, no repeats: their p95, off and on | 0.92 and 1.28 s | 2 s |
| The analysts' rate then, of their 312,000 without batches or reuse: off and on | 75% and 62% | 85% |

That looks like a loss from reuse, but each such run adds 5% to the rows, and the second is slower either way: in the other order, on gave 196,000 and off 179,000.
Ten minutes were not run.

A run of 35 s with the defaults, half repeats and ten batches had all of its 3,556 answers compared with DuckDB's. None was wrong.

## What each change gained

`busy_day.py --recent` on `scattered`, with 20 million events, three segments and 40 clients, for 40 s. The cluster had six cores and the clients six others, on a
machine that was otherwise overloaded. The segments were optimised and the coordinator was not, so it took a quarter to a third of the time. The segments' time is
the better guide to a release. Each row is one run.

| | Queries an hour | Segments' ms a query | Gain in each |
| --- | ---: | ---: | ---: |
| Four fifths repeat: off | 252,000 | 62.7 | |
| Answers and flights | 591,000 | 24.7 | 2.3; 2.5 |
| And groups | 640,000 | 20.7 | 2.5; 3.0 |
| No repeats: the build before | 268,000 | 59.7 | |
| Off | 266,000 | 60.4 | |
| On | 308,000 | 49.5 | 1.16; 1.22 |
| A later build, with [reduction before joins](reducing-before-joins.md). Repeats: off | 289,000 | 54.1 | |
| On | 803,000 | 16.5 | 2.8; 3.3 |
| No repeats: off | 276,000 | 56.4 | |
| On | 368,000 | 41.6 | 1.33; 1.36 |

A sample of 393 answers of the third row was right, by DuckDB's. Over ten minutes fewer repeats would fall between the same two batches, and the gain would be less.

On twelve cores the rates with repeats were 421,000, 973,000 and 1,071,000. The Python client limited the last two.

| On twelve cores, three runs | Measured | Goal |
| --- | --- | --- |
| The last of twenty viewers of `dwell_time`, over one viewer's 70 to 90 ms | 1.13, 1.41, 1.17; off, 16 to 20 | 1.2 |
| Processor time of a short query that shares nothing, on over off | 0.99, 1.00, 1.05 | 1.03 |
| The same of `dozen_joins`, which is run in two steps | 1.08, 1.02, 1.02 | 1.03 |
| Processor time of REFRESH after a batch, over CREATE's, for three views and five batches | 0.25 to 0.42; once 0.75, when `shipper` changed | 0.2 |

A REFRESH waits 33 to 84 ms, most of it for the unoptimised coordinator and the commit. With 2,920 groups that was longer than the 59 ms of a whole one.

## The ceiling

This was worked out first, for partial aggregates that segments would keep for *spans* of files. Its measurements are single runs of 0.4.0, with 2 million
events and two segments.

Every batch appends to `shipment`, and appends to and deletes from `shipment_event` and `invoice_line`. Every third changes `shipper`. Every query reads one of
the first three.

A tenth of the corrections fall anywhere in history. At 50 million events, that deletes about 1,200 old rows among 16 files and 12,200 blocks (computed). So
each batch changes **every file**, a tenth of the old blocks, and all blocks of the last 30 days. Few ranges cover a file, which holds a year. Entries must
therefore survive deletes, and cover a *span*: 16 blocks, or 8 days there.

*Deck* is the query's share of the segments' processor time, less 2.5 ms a query. *Linear* is the share of its operators' time up to a partial aggregate over
one fact table. Both are measured, the short queries' roughly. *Saved* is by answers alone, then with spans (computed, 100 decks with repeats).

| Query | Deck % | Linear % | What limits it | Saved % |
| --- | ---: | ---: | --- | ---: |
| `history_by_industry` | 13.8 | 97 | `shipper` changes | 51/67 |
| `contract_accrual` | 5.2 | 95 | Little | 57/96 |
| `top_shipper_trend` | 2.9 | 50 | Windows follow | 60/78 |
| `revenue_rollup` | 2.8 | 60 | Many groups | 64/82 |
| `slow_facilities` | 1.3 | 30 | Few days | 51/54 |
| `carrier_scorecard` | 0.9 | 88 | The same | 42/48 |
| `shipper_fortnight` | 0.6 | 55 | Fixed costs | 34/36 |
| `shipper_statement` | 0.5 | 55 | Fixed costs | 33/35 |
| `dozen_joins` | 13.9 | 0 | Broadcasts `shipment` | 61/63 |
| `on_time_by_route` | 4.7 | 0 | Redistributes to `shipment` | 57/59 |
| `dwell_time` | 14.7 | 0 | Redistributes for a window | 54/55 |
| `rebate_threshold` | 6.2 | 0 | The same | 45/50 |
| `receivables_aging` | 10.5 | 0 | Redistributes invoices | 59/61 |
| `unbilled_deliveries` | 8.5 | 0 | Joins two facts | 53/56 |
| `customer_reach` | 2.4 | 0 | DISTINCT, median | 63/65 |
| `track_shipment` | 11.1 | 0 | No aggregate | 56/58 |

Only 28% of the deck has a linear fragment.

A model dealt the benchmark's real cards, and began a batch after each 711 cards' worth of work, the rate at 50 million events. A hit cost 2% of a mean query
(guess). In a range, the first figure pays for touched blocks, `shipper`'s changes and the non-linear part; the second has them free. Nothing is evicted. All
are computed, and [`kestrel`'s costs](runs/cached-close.md) move the first four rows by under 15%.

| What is kept | Repeats, 100 decks | Repeats, ten minutes | No repeats, 100 decks | No repeats, ten minutes |
| --- | ---: | ---: | ---: | ---: |
| Answers, with or without files keyed by their deletes | 2.2 | 1.5 | 1.07 | 1.07 |
| And spans, corrected for deletes | 2.5–2.9 | 1.6–2.0 | 1.1–1.2 | 1.1–1.3 |
| And shared between date ranges | 2.6–3.0 | 1.7–2.0 | 1.2 | 1.2–1.3 |
| And through joins to `shipment` | 3.0–3.6 | 1.9–2.7 | 1.2–1.4 | 1.2–1.7 |
| And every other repeat for a tenth of its cost (guess) | 5.0 | 4.2 | 1.6 | 1.9 |

**Partial aggregates cannot meet either goal.** That takes the last row: maintaining joins and windows by their changed keys. Ten decks give 4.3 from answers
alone, by ending before the second batch.

## When two pieces of work are the same

A `WorkKey` is a SHA-256 of the bound tree, its tables' definitions and the settings. Binding comes first, so rights are checked, and today's views, functions
and policies are in the tree. `key.rs` takes every struct apart without `..`. Expressions and tables go in as their encodings, which a new field must join anyway.

**Rows are not in the key.** A result has a *validity*: the commits from its tables' last write to its snapshot. Two results are the same if their keys are equal and
their validities overlap. So a new answer replaces the old one, and nothing is ever invalidated.

**Versions need no format.** The plan was to store each storage's last write in the replicated state. But a version only claims that nothing changed after it, so
a later one is always safe. Each process works them out from the commits that it applies, and after decoding a state knows only its last commit. A commit that does
not list its storages, as a restore's, counts as writing all. A session adds to its list whatever the segments report.

- The term and the epoch are in the key, since an operator can accept a loss of commits. So any failover empties everything.
- `current_date - 7` is folded, and its value joins the key. What may still read the clock has no key: a stable function does, unless it is known not to.
- The past has no key. It can be refused as gone, and a dropped storage has no version.
- Switches such as `force_spill` are in the key, since whoever sets one wants to see it run.

Two mistakes made keys too strict, and only tests that assert a hit found them. Every bound scan has `ctid`, read or not, so at first nothing had a key. And
REPEATABLE READ turns off a rule about writes, which split the keys of the same query.

## Flights

The first design gave a shared run a task and an account of its own. That is not needed. A result's first MiB is already held back from its client, so no client
can hold up a small query. The first twin runs as usual, and the others wait. They are let go when it outgrows that MiB or fails. If it is cancelled, one of
them starts again, so a cancel costs them the time that had passed.

## Groups, not spans

Spans need a store and a quota on every segment, a plan without a motion on the probe side, and a rule for ranges that the planner has copied to build sides. A
change to a dimension loses them all. Instead the coordinator keeps an aggregate's final groups, and asks for the *difference*, as in incremental view maintenance.

Undo already lets a segment list a table's files at any commit. Comparing two lists gives the rows that were added and removed, as ordinary scans. The rest is a
rewrite of the bound tree (`difference.rs`), which the planner then treats as any query. So it works through motions, changed dimensions, outer joins and nested
aggregates, and on either copy. **A moved bound is one more difference:** the rows between its two places. That is how queries that never repeat share work.

Processor milliseconds for one query, all processes, single runs:

| Query | Whole | Its bound moved by 7 | After a batch | After one that changes `shipper` too |
| --- | ---: | ---: | ---: | ---: |
| `contract_accrual` | 209 | 56 | 46, 67 | 44 |
| `history_by_industry` | 269 | 112 | 91, 78 | 188 |
| `receivables_aging` | 570 | no: its day is also in the select list | 211, 187 | 321 |
| `unbilled_deliveries` | 410 | 123 | 266, 268 | 589 |
| `dozen_joins` | 181 | 354 | 237, 338 | 444 |

- **The first updates gained almost nothing:** 116 ms for `contract_accrual`. A scan of changes hides nearly all of a file's rows, and the scan cleared their bits one
  by one. Taking them a run at a time gave 46. For `unbilled_deliveries` that, and reading the affected rows once for both sides of its anti-join, took 575 to 266.
- **A maximum cannot be subtracted.** A group that loses a row at its maximum is computed again, by a query with its keys as a filter. In `dozen_joins` nearly every
  batch does that to some group, and the update costs more than it saves. The planner's costs did not foresee it. So an update's work is measured, and a kind that has
  not paid is tried ever more rarely.
- An update is held against the cost of its own range. Against the kept one's, two months would have been made from a year by taking ten away.
- A shape is split only from its second sighting, or its first for a materialized view. It is planned whole and as a part, once, to see that no condition from above
  is lost.
- Terms pair new rows with old ones, which no snapshot had together. An error there only sends the query the usual way. Under a policy even that could tell of
  a hidden row, so no groups are kept.

## Tests run the same query twice

Some 2,270 tests count work, force spills, damage files or watch admission by repeating a query. Keeping only costly answers would have made them depend on the
load. Turning reuse off would have left it untested. So test clusters run in the checking mode, without kept groups: every query runs as before, and every
answer that could have been reused is compared. One mode of the scripts has reuse on, and one keeps the groups of every aggregate. The fuzzer repeats aggregates
across its writes. Benchmarks have it off, by the same variable.

The checking mode compares only what must be the same in two runs. So an answer with a window, a LIMIT or a sum of floats is not checked.

## What a review found

Sixty-two shapes of aggregate were checked across nine rounds of writes. Five more were checked on a cluster and its follower across keyed batches, CLUSTER, a detached
partition, UNDROP, a purge, history turned off, a host killed under an open transaction, a segment rebuilt from the archive, and growth.
The fuzzer repeated 882 aggregates across its writes, and found nothing.

- **One wrong answer.** A scan finds `tableoid` by a file's position in its list, and the partitions' ends were counted in the whole table's list, not in that of
  its changes. An update then put rows under the wrong partition. The planner's rewrites were the suspects, and only one of them compares scans.
- A query with a key took its own path to the run, and so missed the watch that cancels a snapshot which stops writers. Both paths now share it.
- A resource group with `CONCURRENCY=0` still got kept answers. It gets none, and a group with any limit gets only its own.
- That a result is too large to share was forgotten at each write, so its twins waited for its first rows and then ran. It is now remembered.

Three things were left. Handing a flight to a waiter would leave a run under the record, memory account and admission of a session that may have ended. A query shows
as `planning` while its groups are updated, and each term queues by itself. And `Reusable` tells a role that somebody has asked the same, as the time would.

## Why the mart waited

Only a plan with a `Delete`, or a COPY, counted as a write for admission. So a batch's CREATE TABLE AS queued for one of six places, with the batch's locks held.
Now any statement counts once its transaction has changed a lasting table. Having a transaction id would be too wide, since it would promote every analyst's
temporary table.

| Batches back to back for 30 s, reuse off | The mart, s | Batches | Median and worst, s | Analysts' rate, of that without batches |
| --- | --- | ---: | --- | ---: |
| Before | 3.0, 10.3, 1.6 | 15 | 1.2; 11.8 | 81% |
| After | 0.7, 0.8, 1.1, 0.4 | 23 | 1.3; 3.6 | 71% |

The goals were a p95 of 2 s and 85%. On six full cores a batch is now limited by its share of the processors, and the more batches run, the less the analysts get.
The first test of this passed without the change: the first query of a shape starts early anyway.

## Where a batch's time goes

On six cores with 20 million events, a release build's batch takes 0.28 s alone, and 0.75 processor seconds. The profile is flat: workers have 65%, and no function over 5%.
So a batch each 0.75 s, which is their pace beside the analysts, takes a sixth of the cores, and no one saving gives those 85% of their rate.

The slow batches were not queued. One MERGE took 1.9 s for under 70 ms of work. It was in the Short class, where a task waits four times as long as its query has run, and
then gets a slice of 1 ms if a younger query is next. While short queries fill the workers, one always is. So a write now moves to the Write class after 2 ms,
where it is sure of 2/11 of them. It used to stay short 32 times as long as a query.
The runs below had that limit in the scheduler; it is now the write's grant.

These are runs of 12 s with batches back to back, `--recent` and an unoptimised coordinator. With 11 to 16 batches, the worst is the p95. Answers were not compared.

| | Slowest batch, s | Slowest MERGE, s | Batches | Thousands of queries an hour |
| --- | --- | --- | --- | --- |
| Four fifths repeat: before | 3.2, 2.6 | 2.2, 0.7 | 11, 13 | 347, 318 |
| After | 1.8, 2.0 | 0.36, 0.34 | 16, 16 | 279, 283 |
| No repeats: before | 2.6, 2.1, 3.5 | 1.6, 0.7, 1.3 | 12, 14, 13 | 166, 157, 83 |
| After | 2.0, 10.2, 7.3 | 0.5, 0.9, 2.9 | 14, 4, 15 | 167, 35, 142 |

The last two rows prove nothing, since other work took the same cores, at times most of them. **Back to back, the two goals pull apart:** quicker batches come more often,
and each makes the kept answers stale, so with repeats the analysts lost 15%. Batches on a timetable come no more often.

### On cores of its own

The slow batches above came from other work on the same cores. These are single runs of 29178125b, a release build, with 20 million events, eight segments, `--recent`, no repeats and reuse on. Answers were not compared.

| Cores | Batches | Fastest, s | Slowest, s | Queries an hour |
| --- | --- | ---: | ---: | ---: |
| 12, shared with the clients | 17, one each 3 s | 0.59 | 1.58 | 673,000 |
| 6, and 6 more for the clients | 21, one each 4 s | 0.97 | 1.78 | 308,000 |

Both meet the p95 of 2 s. On six cores, none of the ten slowest statements took over 0.44 s or queued for over 7 ms. So nothing was changed.

## The options that lose

- **A partial aggregate for each file, keyed by its deletes.** Every batch changes every file.
- **An entry for each block.** Most survive a batch, but 4,096 rows hardly reduce.
- **SQL text as key** misses policies and functions.
- **Invalidation by message.** A lost one is a stale answer.
- **The snapshot as the version.** Any commit would empty everything.
- **Not counting compaction as a write.** In the run with repeats, misses were within about a tenth of the distinct pairs of query and batch, so little is to gain.
- **Dimensions' hash tables.** Broadcasting `shipper` took 0.2 of 34 ms. Retry on many segments.
- **Which blocks a filter passed.** Zones already prune dates, and other filters pass some row of most blocks (a guess).

## What is left

Half of the remaining work with repeats is in `dwell_time`, `rebate_threshold` and `dozen_joins` (computed from counts of misses).

1. **Extremes with ties.** Keep a group's few largest values with their counts, so that a removal rarely needs a second look.
2. **Windows,** by the partitions that a change touches, as for nested aggregates. `lag` needs its ties broken first, or the rows that are subtracted may not be
   those that were added. It will not help `rebate_threshold`, whose largest partition has 30% of the rows and always changes.
3. **More than 10,000 groups.** They reach the rest of the query as literals. A large materialized view needs them as a stored relation.
4. A scan of removed rows still visits every block of their file. From disk it should skip those without any.

## Groups that the query never needs

The script of huge joins beside empty inputs timed out on a slow machine, but only in the mode that keeps every group. The first guess, that probes gave up too early,
was wrong: five rounds for three changed nothing. The first of the two steps computes an aggregate by itself, so it cannot see that the other side of a join above it is empty.
One INSERT took 0.04 s as written, and 11 s or more when it was split. The script had passed only while 10 billion pairs fitted in its minute.

The same happened under default settings. With 300,000 rows joined to themselves beside an empty input, three shapes took 0.03 s at their first run, and their second was cancelled after 7 s.

| Option | Outcome |
| --- | --- |
| Split only if the first run's measured work is near its estimate | Not built. A shape leaves out the constants, which decide whether the other input is empty. And a materialized view is split before any run. |
| Never split beneath a join or a LIMIT | Not built. A total that is then joined to its names is the commonest report. |
| Probe the whole query beside the first step | Not built. Probes know nothing of limits or of subqueries that no row reaches. |
| **Give the first step four times as long as the shape's last whole run, and a second more** | Chosen. It gets 5 s if no run has been timed. |

The limit holds only if the rest of the query has a join, a union, a WITH query, a condition or a LIMIT. A step that passes it is dropped, the query runs whole and is timed again,
and that split is tried ever more rarely. Those three shapes now take 0.03, 1.1, 1.1 and 0.02 s in their first four runs (a development build on a busy machine).
The cost is one wasted step when a shape's constants make it over four times slower than before.

Time in the queue counted at first. An independent review had an update of 0.04 s wait for its resource group: it was given up after 1.3 s, lost its place, and ran whole.
Only time outside the queue counts now.

## Groups are taken out

Kept groups caused five of the bugs that independent tests found in 0.5: a hang, an error that a fresh run does not raise, two failures for memory and a passed cap.
The tests of real clusters had them switched off, so none of ours saw those.

| Option | Verdict |
| --- | --- |
| Keep groups only for an aggregate that the plain plan computes whole | That can be told only after conditions are pushed down and joins are reduced, and at run time for an empty input. It means moving the cut into the planner, and a second set of rules for which plans are alike. Not built. |
| Let every step fall back on the query as written | It mends the errors, but not the hang, nor the memory that is taken before the fallback. |
| Give the groups to the plan as a batch, and not as literals | It mends two of the five. |
| Take them out | Chosen. It deletes 1,250 lines, and a query that runs now always has its plain plan. |

**The cost**, from the measurements above and not measured again: about 8% of the rate when four fifths of the queries repeat, and most of the gain of 1.1 to 1.4 times when none does.
A REFRESH after a small batch takes the processor time of a CREATE, which is three to five times what it took. The close is measured with reuse off, so it loses nothing.
The last build with kept groups is the parent of the commit that deletes `dispatch/src/reuse/two_steps.rs`.
Segments still answer the requests for a table's changes, because a coordinator of 0.5.0 sends them amid an upgrade. `ledgerline.kept_groups` is accepted and ignored, since a stored role may set it.
