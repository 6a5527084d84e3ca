# Motion planning: where rows lie, and when they move

## The problem

A motion is the dearest thing that a plan can do. EXPLAIN ANALYZE of the first plans showed about 100 ns for each
redistributed row, and 4 to 10 ns for a probe of a small hash table (operators' wall time on a busy machine, so only
the ratio counts). It is also where other warehouses have returned wrong rows: they believed something about where
rows lay that an outer join, a hot key or a replicated input had made false.

## What was built

Every result has a *locus*: its sites (anywhere, replicated, one site, or spread) and, if known, the values that it is
hashed on. A locus may forget and may never lie. Three rules cover the known mistakes, and
`crates/planner/tests/plans/others_mistakes.rs` has a plan for each mistake.

1. Only a side that a join does not preserve may be on several sites at once, whether it is replicated, broadcast, or
   broadcast for its hot keys.
2. An outer join's result is hashed only on its preserved side's keys. A full join's, or one with hot keys, is strewn.
3. Whatever could make the copies of a replicated result differ is first pinned to one site.

Motions are not added to a finished plan. They are chosen with the join order ([join-order.md](join-order.md)), and each
node offers up to three paths with different loci, so that the operator above can take one that saves it a motion.

**Cost is the time of the busiest site.** The other candidate was the sum over all sites, which is what throughput
depends on. It was not built: by the sum, gathering a billion rows on one site is as cheap as spreading them, so it needs
a second, invented penalty. By the busiest site, one formula serves 3 segments and 4,000. Admission does want the sum,
and gets it by multiplying each node's cost by its sites.

## What each choice is worth

100 million events, 8 segments, one query at a time with each parameter in the middle of its range. The figures are
milliseconds of processor time over all processes, best of 3, from two rounds on a 32-core machine with a load of about
95 from other work. Differences under 15% are noise. To repeat them, `SET ledgerline.broadcast = off` and so on.

| | as planned | no broadcast | no early aggregation | no run-time filters |
| --- | --- | --- | --- | --- |
| history_by_industry | 1,606 / 1,591 | **5,600 / 6,417** | 1,489 / 1,718 | 1,470 / 1,728 |
| dozen_joins | 1,358 / 1,264 | **1,857 / 2,190** | 1,423 / 1,400 | 1,414 / 1,516 |
| contract_accrual | 1,679 / 1,503 | 1,683 / 1,607 | 1,563 / 1,549 | 1,544 / 1,688 |
| on_time_by_route | 93 / 83 | 91 / 99 | 89 / 90 | **502 / 609** |
| unbilled_deliveries | 933 / 922 | 918 / 926 | **1,098 / 1,117** | 999 / 1,189 |
| Mean of the deck | 474 / 461 | 669 / 752 | 489 / 497 | 499 / 550 |

- **Broadcast or redistribute.** For contract_accrual they tie on time, but the broadcast held 18 MB on every segment.
  So a byte in a hash table is charged more the larger the table is, and ties go to the smaller one.
- **Early aggregation is worth far less than I expected**: about 5% of the deck. I guessed that summing the events by
  shipper before the join would be the main gain. But a probe of a dense key is an array look-up, cheaper than grouping
  into 300,000 groups, and at this size the planner does not choose it. It stays for what it saves before a motion.
- **Hot keys.** Joining 10 million shipments to their shippers, with broadcast and early aggregation off, the busiest of 8
  segments joined 1,387,479 rows with hot keys and 3,869,320 without; the mean is 1,250,000.

## What went wrong

- The first costs (`2bf2bc9`) put a redistributed row at about 29 ns, and so moved a million events to avoid broadcasting
  50,000 contracts. With a separate charge for scattering (`d640505`), that query went from 204 to 131 ms at 10 million events.
- A partial aggregate was used only where the estimate said that it would reduce. The estimates were too high for skewed
  and correlated keys: 174,698 groups against 39,499 in top_shipper_trend, and 4 million against 80 in
  receivables_aging. Since a partial aggregate gives up by itself, it is now left out only when a key is nearly unique.
  top_shipper_trend went from 83 to 52 ms.
- Charging for the build side's columns once for each *candidate* pair made contract_accrual build on nine million events
  and probe with the contracts. They are fetched only for the pairs that match (`5be4010`).

## Reasoned, not measured

- Grouping sets and several DISTINCT aggregates are a shared CTE under a union of plain groupings. An operator that
  repeats each row for each set would need special cases for empty sets and for percentiles; this needs no operator at all.
  It costs one spool, which is small whenever the aggregates can be computed from the finest set.
- CTEs are lifted to the top of the plan, so that no stage can wait on another for a shared result.

## Not done

- Hot keys are known beforehand only from statistics and from the NULLs that outer joins add, and only for joins on one
  key. Others are [found while the query runs](replanning.md). A window's largest partitions are [cut by a sample](range-partitioning.md).
- A query can be [planned again](replanning.md) once true sizes are known, but a single stage cannot.
- A redistribution is to one segment or to all; there is no width in between. [many-segments.md](many-segments.md) has what a large cluster does instead.
