# What the cached close on `kestrel` has lost

An independent measurement of 7e1e6aaf (old) against 2e599232 (new): release builds, alternating, on a quiet machine of 32 cores, with 40 clients and the writer.
These are close.py's steps, called directly so that the processes' counters could be read around the run. Memory caps were not checked.

    ledgerline up --dir D --detach --hosts 4 --segments-per-host 2 --port 9432      # a fresh D each time
    bench/workloads/closebench.py --dsn DSN --via sql --rows 100000000 --seed 173 --draw 9173 load run check --decks 20
    bench/benchmarks/per_query.py bench/workloads/kestrel --dir D --binary BIN --rows 100000000 --runs 5

closebench was wrapped to keep DuckDB's expected rows; the comparison is its own `same_rows`. A close took 20 to 27 s, short of the two minutes for a published figure.
All 20 checked runs: 0 wrong, 0 failed, 0 retries.

| | Old | New | Medians |
| --- | --- | --- | ---: |
| Queries/hour | 361,204; 340,892; 356,643 | 299,362; 271,168; 304,686 | **0.84** |
| Load, s | 4.5 4.8 4.9 | 5.6 6.2 5.9 | 1.23 |
| Primaries, user s | 535 564 542 | 626 700 626 | +84 |
| Primaries, system s | 49 51 50 | 61 67 61 | +12 |
| Coordinator, s | 13.4 14.4 14.0 | 16.6 19.0 16.7 | +2.7 |
| Mirrors, s | 1.1 1.1 1.1 | 1.5 2.0 1.6 | +0.5 |
| Standbys, s | 0.9 1.0 0.9 | 1.3 1.6 1.3 | +0.4 |
| Minor faults, millions | 0.3 0.3 0.3 | 1.8 1.8 1.9 | |
| GB read (rchar) | 77 77 77 | 60 60 60 | |
| Short p95, s | .025 .027 .025 | .028 .030 .029 | |
| Medium p50, s | .251 .242 .309 | .068 .074 .068 | |
| Heavy p50, s | 2.16 2.30 2.17 | 4.33 4.92 4.30 | |
| Writer p95, s | .198 .199 .197 | .215 .264 .304 | |

per_query.py, processor ms, each alone, one draw of parameters. The last column is the change in the median, times the weight. An old deck is about 35,000.

| Query | Old | New | ms a deck |
| --- | --- | --- | ---: |
| contract_accrual | 1343 1345 1312 | 1937 2103 1766 | **+1189** |
| dozen_joins | 471 485 462 | 567 563 510 | **+552** |
| dwell_time | 2538 2803 2659 | 3019 2990 2776 | +661 |
| receivables_aging | 1713 1938 2057 | 2106 2167 2043 | +338 |
| history_by_industry | 1568 1681 1623 | 1761 1664 1627 | +164 |
| rebate_threshold | 2799 2963 3074 | 3028 3035 2819 | +130 |
| unbilled_deliveries | 1029 1116 1130 | 1207 1180 1173 | +128 |
| revenue_rollup | 173 190 199 | 200 205 185 | +58 |
| on_time_by_route | 86 88 88 | 97 102 89 | +54 |
| shipper_fortnight | 27 29 33 | 33 34 31 | +53 |
| slow_facilities | 27 29 28 | 30 35 30 | +25 |
| track_shipment | 3 3 5 | 4 4 3 | +2 |
| customer_reach | 355 357 348 | 357 355 323 | +1 |
| shipper_statement | 23 26 26 | 25 25 21 | -18 |
| carrier_scorecard | 61 58 53 | 56 69 56 | -20 |
| top_shipper_trend | 267 277 305 | 271 281 261 | -23 |

That sums to 3.3 s a deck, of the 5.0 s a deck that the close lost.

Switches, on the new build: `PGOPTIONS="-c ledgerline.X" closebench.py ... run check --decks 8`, order rotated, after an unchecked deck to warm up. None recovers the rate.

| X | Queries/hour |
| --- | --- |
| measured_work=on (default) | 321,600; 284,543; 297,459 |
| measured_work=off | 308,360; 285,436; 294,054 |
| disabled_rules= every rule new in docs/rules.md | 296,062; 291,677; 299,115 |
| disabled_rules=read_ahead,shared_scans,scan_eviction | 308,576; 299,939; 319,960 |

docs/history.md gives the history no switch. All the coordinators together grew by 3 s of the 100 s lost.

`EXPLAIN (ANALYZE, RULES)` of each query on both: the only new rule that fires is conditional_aggregates, in carrier_scorecard (66 ms on, 67 off).
Only **contract_accrual** changed its plan's nodes: two Redistribute Motions (skew_join, build_side_reordering) became one Broadcast Motion (broadcast_join, no build_side_reordering).
single_group_batches now fires in carrier_scorecard, and no longer in top_shipper_trend or unbilled_deliveries.

`perf record -a -e cpu-clock -F 99` over 10 decks, once each (360,075 and 301,744 queries/hour). Samples of worker threads: 27,182 and 32,611 (+5,429); io 1,390 and 1,369; session 522 and 642.

| Symbol | Old | New |
| --- | ---: | ---: |
| pages::into_pages | not in the top 64 | 989 |
| Scatter::sort, Scatter::hold; NarrowColumn::take, widen_runs, join, of | 346, 119; 473, 236, 208, 125 | not in the top 64 |
| Band::narrow, now Bounds::narrow | 423 | 873 |
| smallsort::insert_tail | under 95 | 319 |
| Prober::expand closure | 151 | 377 |
| Groups::find_by_one_word | 881 | 1,226 |
| memmove | 1,389 | 1,685 |
| copying::take_values, the two largest | 857 | 1,091 |
| decode_packed, now packed::decode, the two largest | 1,383 | 1,191 |
| malloc_mutex_lock_slow | 99 | 188 |
