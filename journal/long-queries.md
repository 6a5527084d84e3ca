# Long queries that tools write

## The problem

On `marts` Ledgerline did 1.36 times DuckDB's queries an hour. With 40 clients the rate is processor time, and on a quiet VM of 32 threads, with 20 million lines, a deck took 180 s of it:
`customer_mart` 85, `best_products` 38, `margin_explore` 32, `cohorts` 11 and `key_checks` 10. The profile was flat. No function had over 5%, and the kernel had 21%.

**The floor.** A plain C kernel takes 4.6 ns a row to scatter, 5.4 to group and 9 to join, and loopback carries 2.2 GB a processor second. `customer_mart` moves about 39 million rows of some 55 bytes,
groups 33 million and joins 24 million, which comes to 1.6 s without its scans. It took 21 s, on threads that each run at about half the speed at which that floor was measured.

Eight queries are too few to show what else such tools write. So [31 further questions](../bench/benchmarks/long_queries.sql) were put to the same models, and timed beside DuckDB. Those showed plans that did work which nobody needed.

## The result

Three alternating runs of 5ab37403 and 68f6c50a on a quiet VM, with 20 million rows, 40 clients and the writer (`--seed 173 --draw 9173`). The later commit has other work too.
The runs were of two to four decks, and took 6 to 18 s, which is too short to publish. Every answer was DuckDB's.

| Queries an hour | Before | After | Medians | Short p95, s, before | after |
| --- | --- | --- | ---: | --- | --- |
| `marts` | 43,409; 40,925; 41,191 | 55,310; 54,903; 53,237 | 1.33 | .13 .21 .22 | .10 .14 .13 |
| `marts_aside` | 63,284; 56,230; 58,970 | 72,119; 66,487; 74,920 | 1.22 | 1.65 1.96 1.72 | 1.10 1.25 1.09 |
| `skewed` | 178,890; 166,976; 182,630 | 164,303; 173,281; 206,153 | 0.97 | .18 .20 .17 | .18 .16 .16 |
| `reconciliation_aside` | 164,924; 160,538; 165,282 | 173,302; 161,100; 188,533 | 1.05 | .23 .27 .24 | .19 .20 .22 |

The last two are within the noise. Against [DuckDB's earlier runs](runs/long-columns.md) these are 1.7, 1.3, 1.4 and 1.6 times, and the goal was 3. On `marts` the writer's p95 went from .18, .17 and .20 s to .18, .30 and .24.

## Each change

Processor milliseconds on the segments, for 10 million lines, on a machine that was loaded several times over. Differences under a fifth mean little. Every answer was DuckDB's.

| Case | Before | After | DuckDB | The change |
| --- | ---: | ---: | ---: | --- |
| `latest` | 3,394 | 125 | 4,104 | `limit_before_join`, `limit_before_union` |
| `latest_lines` | 4,354 | 453 | 2,767 | `limit_before_join` |
| `unused_distinct` | 2,099 | 42 | 165 | `join_elimination`, where nothing counts repeats |
| `unused_small` | 598 | 122 | 777 | `join_elimination` of `row_number() = 1`, and `unread_join_bypass` |
| `actives` | 2,387 | 993 | 3,322 | `shared_distinct_argument` |
| `cohorts`, of `marts` | 719 | 353 | 770 | The same |
| `bands` | 981 | 478 | 2,696 | `outer_join_reassociation` |
| `twice` | 292 | 38 | 517 | `cte_duplication` of a UNION ALL |
| `customer_mart`, of `marts` | 6,550 | 4,275 | 6,221 | `packed_identifiers`, and the estimates |
| `bought_together`, of `bazaar` | 1,271 | 743 | 596 | Small groups are not ranked |

On the quiet VM, with 20 million lines, `unused` went from 14,166 to 3,855, and all 31 cases together from 104 s to 41, in one unchecked run each. `packed_identifiers` alone had taken about a third from `unused`, and the rest is `unread_join_reduction`'s.
By its switch there, `packed_identifiers` takes `customer_mart` from 21,407 to 17,578, `cohorts` from 1,007 to 879, and `key_checks` from 1,216 to 1,066.

**A left join that nothing reads** can only repeat rows. It is dropped if its shape shows that it cannot, or if only DISTINCT, `min` and `max` lie above it. Otherwise the rows decide.
A small side is built, and is not probed if no key repeats. A large one is grouped, and only its repeated keys are broadcast, so the facts do not move to it.

**Identifiers.** An md5 key was 36 of a moved row's 50 or so bytes. A redistribution now holds it as 16, from its buffer through the wire and the receiver's buckets to the spill file.
Each batch is tested by itself, so no statistic has to be right. Encoding the key in the planner would shrink hash tables too, but its hash would then be neither the table's distribution nor what a scan's filter tests. That was not built.

**Estimates.** `coalesce(status, 'pending') <> 'cancelled'` was thought to keep 333 rows of 333,333. A predicate on one column whose values the statistics list is now tried on each.
The three sources of `customer_mart` are estimated at 2,960,128 rows, not 1,341,891, and have 2,958,794.

Right estimates made two cases slower, because wrong ones had been lucky.

- `by_email` went from 247 to 1,897. One customer's key reached the scan of orders by a run-time filter, but the join above that scan was now planned for all orders, and built all their totals.
  `magic_sets` tells that join's search of the few keys, and it takes 258.
- `dedup` went from 778 to 1,388. A union's key was taken to have only its largest input's values, so a top-N was tried that dropped nothing. A key that is unique in each of several tables is now taken to be unique in their union, and it takes 755.

**A range on a text**, such as `a.sku < b.sku` within an order, ranked all the build side's texts to choose among two or three pairs. It no longer does if no key has over 16 rows.

## What gained nothing

**Thin link-time optimisation.** Three alternating runs of one commit on the quiet VM, in processor seconds of the whole machine:

| | Without | With |
| --- | --- | --- |
| Two decks of `marts` | 466, 458, 454 | 446, 460, 457 |
| Four decks of `skewed` | 194, 195, 193 | 193, 195, 196 |
| The build, with both made at once | 234 s | 261 s |

It is on, as it costs the build little and leaves no kernel to depend on a forgotten `#[inline]`, but no gain is claimed. The 5 to 10% that was seen before came with profile-guided optimisation, which a plain build cannot have.
Beside another build, 68f6c50a took 331 s; it was not timed alone.
Fat LTO and a single code unit were not tried again.

**The allocator's settings.** Page faults and purges are about a tenth of `customer_mart`. A deck of `marts` took 620,000 to 830,000 faults. I guessed that jemalloc was refusing to cut small blocks from large freed ones, but
`lg_extent_max_active_fit` of 3 and of 16 gave 825,000 and 856,000. With the latter, `cache_oblivious:false` gave 670,000, and large size classes 1,274,000. A purge gives back every freed page, and jemalloc has no call that gives back some.

**The interner** now looks up 256 strings without a branch, and compares long ones in line. `best_products`, whose keys are uuids, went from 893 to 873, which is within the noise: its time is cache misses.

## What is left

- A grouping that feeds a join on its key is stored in partitions twice, and hashed into two tables. That is about a quarter of `customer_mart`, and a groupjoin would save part of it.
- A uuid column that is stored as a dictionary is spelled out by the scan and numbered again by the grouping, which is a third of `best_products`. Only text has a dictionary form.
- `amount / 100.0` is still a slow numeric: 94 ms for a million rows, against DuckDB's 19 in floating point.
