# Reusing work

Nothing here is built. Figures are **measured**, **computed** or a **guess**. Measurements are single runs of 0.4.0, on `scattered` with 2 million events, two
segments and a loaded machine.

On a busy day most queries repeat, while a batch changes a thousandth of the facts every 10 s. The goals are 4 times today's rate when four fifths repeat, and
1.5 times with no repeats. Both favour recent days.

The first idea was a partial aggregate for each file, keyed by its deletes too. **It would gain nothing over keeping whole answers.**

## The ceiling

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

Same tree, same rows, same context: one `WorkKey`, a SHA-256, says so for answers, spans and running queries. Its visitor destructures without `..`, so new
fields fail to compile.

- **Tree.** Operators, types, literals, collations, each `TableColumn` and each `Program`'s body. Ids are renumbered; aliases and estimates are dropped. An
  answer uses the bound `Logical`, a span its physical fragment.
- **A table.** Its width, and each storage's id and *version*: the last commit that wrote it, as of the reader's snapshot.
- **The past.** The storage from `PastReads::resolve`, and the lesser of its version and that commit.
- **A span.** `FileId` and blocks, in place of its table's version. A patch has a new id; `rows_key` ignores patches, so it is wrong here. Deletes are stored in
  the entry.
- **Rights.** Every reader binds first, so grants are checked and today's policies are in the tree. Under a `Barrier` or an owner's rights, the role is added.
- **Settings.** `Context`'s zone, date order, interval style, quoting and disabled rules. Other settings are already literals, or system calls.
- **Run-time filters.** Those made inside the fragment follow from the rest. Those from outside are ignored while a span is filled, as any scan may do.
- **Lineage.** `ClusterId` and the snapshot's term.

These have no key:

- `is_volatile` or `needs_coordinator` expressions, and a new `Hazard::Clock`: `now()`, its relatives, and casts from text to dates, since a row may say
  `today`. Fold constant ones first.
- System scans, external and temporary tables, `TableRef::since`, `ctid`, row locks, and storages in `Work::changed_rows` or `later_than_snapshot`.

`Hazard::Variation` bars spans but not answers. It flags every window and LIMIT, and any valid answer stays valid.

**Versions do not exist yet.** `RowCounts` only steers plans, and `Manifest::last_change_of` knows one segment. `ClusterState::apply_commit` must record them
from `CommitRecord::storages`. That list comes from the session, so assert that it covers each `JobReport::storages`. A restore, rollback, follower's step or
raise of the cluster version raises every storage's version. Compaction and the mover count as writes. A new leader loses all entries; a segment's failover
loses its own.

Before a hit, call `check_is_kept`, and refuse as usual if a needed segment has no copy up.

## Answers, and running queries

Each coordinator keeps answers of up to 1 MiB in 64 MiB (guess). The look-up is in `Dispatch::run`, before planning and admission.

A miss starts a *flight*: a task made by `as_new_query`, with its own memory account, charged to the first caller's tenant. Callers with the same key wait for
it. A cancel or timeout removes one waiter, and the last cancels the flight. If it fails or outgrows 1 MiB, the first caller takes its error or stream, and the
others run alone. Cursors, and sessions that hold locks or an open cursor, never wait: the flight might be queued behind them.

## Spans

The planner marks the lowest partial aggregate for which `checkpoints.rs` finds a `driving_scan` and `is_deterministic` holds, with no motion on the probe path.
Build sides enter the key by tree and versions. A `CappedBroadcast` or `TableFallback` that redistributes turns keeping off for that run.

An entry holds a span's groups, a hidden `count(*)`, and the deleted rows that it left out. A reader with more deletes fetches those rows, runs them through the
fragment, subtracts, and drops empty groups. That is exact for counts, integer sums and sums of a fixed scale; each sum needs a count, to become NULL again. Any
other aggregate, an older snapshot or a span with most blocks touched is computed afresh. Only finished spans are stored.

A conjunct that `ZoneTest::judge` proves for the whole span leaves its key. The planner also copies ranges to build sides (`k.valid_to >= ...` in
`contract_accrual`). Those must be marked as implied and dropped, or no two periods will share.

Entries lie in a segment's spill area, one record for each fragment and file, never mirrored. The guesses are 5% of the disk and an index of 2% of the cap.
`spill/src/quota.rs` must revoke them before any query's files, and they give way to undo history. A failed read is a miss. Both stores evict by time saved ×
hits ÷ bytes, with ageing.

A fragment is kept only at its second sighting, and only if it has under an eighth of its input's rows. Unshared queries then pay one hash. The model ignores
both rules, which may exclude `revenue_rollup` and `top_shipper_trend`. Plans with spans prefer primaries, and hide their work from admission, which would take
the next miss for short.

REFRESH and CREATE TABLE AS gain from spans beneath their `Insert`. A view of few groups could reach a fifth of its first time (guess). The benchmark's mart
gains nothing: its transaction has changed the events. Nor would it gain much outside, since 267,000 rows make 66,000 groups (measured).

## The checking mode

`ledgerline.reuse = check` keeps at first sight, computes every hit again, and compares as multisets. A difference gives XX000 and logs both trees. Under
`Hazard::Variation` it is only logged, so windows rely on the reference's answers. Run the SQL scripts, fuzzer and fault rig in it, each query twice, with spans
of one block, and assert that hits occurred. Between two runs, stage UPDATE, a patch, compaction, ALTER, a replaced function, REVOKE, a policy, a zone, the
past, restore, growth and failover.

## Why the mart waits

`executor::is_write` is true only for a plan with a `Delete`, or a COPY. CREATE TABLE AS and INSERT ... SELECT have neither, so they get no `Reason::Write`, and
queue for one of six places. `blocks_others` helps only once another transaction waits for the locks, and analysts take none.

The real mart is too short to queue here. So five transactions each ran one window query as three statements, beside 40 analysts (measured). Each took about 0.1
s alone. UPDATE never queued. INSERT ... SELECT queued three times, for up to 1.4 s, and so did CREATE TABLE AS, for 0.9 to 1.7 s.

The fix: a statement is also a write if its transaction has already changed a lasting table. Set that in `Attempt::wait_for_turn` and `Attempt::job`, which
picks the processor's class. No format changes, and `EARLY_PLACES` bounds abuse. `txn.is_some()` is too wide, since it would promote every analyst's temporary
table. A p95 under 2 s is a guess: early starts still need spare memory.

## The options that lose

- **An entry for each block.** Most survive a batch, but 4,096 rows hardly reduce.
- **SQL text as key** misses policies and functions.
- **Invalidation by message.** A lost one is a stale answer.
- **The snapshot as the version.** Any commit would empty everything.
- **Dimensions' hash tables.** Broadcasting `shipper` took 0.2 of 34 ms (measured). Retry on many segments.
- **Which blocks a filter passed.** Zones already prune dates, and other filters pass some row of most blocks (guess).
- **Keeping shuffled rows.** They are as large as their input.

## Steps

1. Admission: `dispatch/src/attempt.rs`, with a test that holds all six places.
2. Versions: `protocol/src/state/mod.rs` and `format.rs`, `#[since(V6)]`. Reuse is off below version 6.
3. `WorkKey` in `plan/src/work_key.rs`, `Hazard::Clock`, and the setting, read in `Session::dispatch`.
4. Answers, the checking mode and flights, in `dispatch/src/reuse/`. Show hits in EXPLAIN ANALYZE and the history. Expect the model's first row.
5. Spans: a pass beside `planner/src/checkpoints.rs`, a span's bounds in `columnar/src/scan/round.rs`, and `executor/src/runtime/spans.rs`. Then subtraction,
   then ranges. Expect its third.
6. Only then try the last two rows: keep a final aggregate, find the keys that changed since its versions, and replace their contribution. Prototype
   `dozen_joins` and `dwell_time` in SQL first. Finding those keys' rows may cost a whole scan.
