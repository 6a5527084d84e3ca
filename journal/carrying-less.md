# Groupings and windows that carry less

The cases are those of `bench/benchmarks/slow_shapes.py`, on 12 million rows. Figures are processor milliseconds, on a machine that was busy with other work, so waits are left out and differences under a fifth mean little.
A plain C kernel takes about 5 ns a row to scatter, 5 to group and 8 to sort. So a case that must move and group every row has a floor near 200 ms, with its scan.

| Case | Before | After | Its control, after | DuckDB | The change |
| --- | ---: | ---: | ---: | ---: | --- |
| `group_on_window_output` | 2,017 | 1,115 | 873 | 4,510 | A partial stage |
| `descriptions_as_keys` | 5,752 | 434 | 289 | 3,843 | `descriptions_last` |
| `one_percentile` | 1,947 | 759 | | 773 | `common_key_group_split`, with selection |
| `two_percentiles` | 2,749 | 1,175 | | 1,433 | The same, and the shared limit |
| `total_beside_window` | 1,904 | 1,214 | 1,777 | 5,026 | `window_merging` |
| `order_pivot`, of `marts` | 81 | 48 | | | `conditional_aggregates` |
| `text_extreme` | 1,196 | | 779 | 620 | None |
| `ordered_text_key` | 1,204 | 1,070 | 428 | 5,347 | None |
| `long_text_order` | 1,971 | 2,143 | | 2,063 | None |

## A partial stage sees for itself

A partial aggregation that does not reduce its rows lets them pass, but the planner left it out whenever a key's estimate was near the number of rows. The result of a window or an aggregate always had such an estimate, and so had any key after a filter that was misjudged.
It is now left out only for a key that is nearly unique in its own table, has no common value, and is not repeated by joins. The same test decides whether repeats are dropped before DISTINCT aggregates.

It is not always kept, because rows that pass it become one column for each aggregate, and a pivot makes dozens of those from three.

## Descriptions last

`count(DISTINCT station)` by a household and three of its texts put 230 bytes with each row into buckets, and sorted the largest group with them. Three cures were weighed.

- *Have the join see that its key is unique.* The grouping's plan would then depend on what another operator finds, on every segment.
- *Number the distinct descriptions, group by the number and join them back.* It serves any aggregate, but needs a window over the texts, a spool and a second join.
- *Group the facts by the join's key, group the dimension, and multiply sums by its repeats.* It needs no uniqueness and no new operator. This was built.

## Percentiles

With one huge group among 9,000, every row was coarsened and grouped by its value, which does nothing for the small groups. The common keys are now read apart, as a window's are.
The small groups move once, and each bucket's values are put side by side and selected, in the same table that finds DISTINCT values. So any number of both take one pass.
With two orders, one of 7,000 values was not coarsened, and its product with the other left a million rows on one segment. The limit on values is now shared between the orders.

## Totals beside a window

A total over a partition is computed in any neighbouring window that has the same partitions. The hot partition is then cut into pieces once, and no row moves twice.

## Smaller changes

- **Strides.** The starts of months span 45 bits of microseconds, so they were hashed. A key's field now counts in the greatest common divisor of its values. Dividing by it is a multiplication, whose result also shows a value that is no multiple.
  The hash table's search fell from 14% to 10% of three dashboard queries, which is within the noise of their totals.
- **CASE measures** fold only the rows that meet their condition, and give each group the ELSE once. Rewriting them as FILTERs in the planner would have added a count for each, which many groups pay for.
- **Strings of sixteen bytes**, such as uuids, are mostly their own tags in the interner. `best_products` went from 515 to 497, which is within the noise too.

## What failed, and what is left

- **`long_text_order`.** Commit 9e2d380e cut a window's partition into pieces if its bytes were many, though its rows were few. That went from 1,971 to 3,405, half of it in the kernel, and was removed.
  The cure is to sort a prefix and a row id, and to fetch the whole strings only of rows that tie.
- **`text_extreme`.** Commit 97202f01 kept a string's first fifteen bytes as one number, and allocated only for longer ones. It took 1,253, or 1.6 times its control as before, and was removed.
  Making the numbers and the wider states cost what the allocations had. The strings would have to stay codes of one dictionary through the motion.
- **`ordered_text_key`.** A zone holds a text's first eight bytes, and these keys all share those, so the scan cannot be read a range at a time. Zones would have to skip a file's common prefix.
- **Single-stage DISTINCT and eager aggregation** are still chosen by estimates alone.
