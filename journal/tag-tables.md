# One table of tags, sums in one word, and joins on dictionaries

## The problem

A deck's processor time must about halve for us to do twice the best peer, and its profile is flat. These are percent of the segments' samples in the release build of d92c1cb69,
with one deck of each of seven workloads from 24 clients, on 4 segments of 256 MiB with 6 to 20 million rows. A generic loop is counted with its caller.

| Kernel | Grouping, with its keys' strings | Decoding | Narrowing, scattering and hashing for motions | Allocator | Joins | `memmove` and `memset` | Gathering | Expressions | Sorts and windows |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 18 | 17 | 11 | 12 | 8 | 7 | 4 | 3 | 3 | 1 |

Grouping was the operators' largest part, so this work began there. **It gained 0 to 15% of a deck, and not the half that was wanted.**

The machine was a VM of 32 threads (AMD EPYC) that other work overloaded. The same build differed by a quarter from one minute to the next. So the old and the new build ran side by side, on two clusters
with the same files and the same 12 cores: each query in turn, or a deck on each at the same moment. Both builds optimise the engine but are not releases.

## The roofline

In loops by themselves, a value costs 0.5 ns to gather and 1.1 ns to scatter. An update at a random place costs 0.8 ns in 1 MB, 1.7 in 16 MB and 6 to 9 in 64 MB. In a query, a scattered value costs 2.5 to 5 ns.
A grouping by an integer took 20 to 45 ns a row with many groups, and by a string 70 to 170, by EXPLAIN ANALYZE. Finding the group was 9 to 18 ns of that.

## Finding a group

A slot had a group's number, and the key was elsewhere. So a search was two dependent loads, and a new key was visited in three passes. These are nanoseconds a row, in a loop by itself.

| Groups; rows for each | Slots of numbers, as before | Buckets of eight (`81b1f1dd6`) | Tag in the slot, two passes | Tag in the slot, one pass with prefetching |
| --- | ---: | ---: | ---: | ---: |
| 4,000; 50 | 4.1 | 4.7 | **2.4** | 3.8 |
| 20,000; 1 | 9.6 | 11.7 | 7.8 | **4.0** |
| 20,000; 3 | 6.0 | 7.4 | 4.3 | **3.6** |
| 200,000; 6 | 8.5 | 8.7 | 5.9 | **5.2** |
| 1,000,000; 3 | 23.8 | 31.4 | 22.6 | **9.9** |

**Wrong guess:** that mispredicted collisions were the cost. Buckets of eight that are compared in one vector have almost none, and lost: they run more instructions, and keep the second load.

`rowset/tag_table.rs` is the last two columns. It takes two passes while it is small and few keys are new. A tag has 38 bits, so most packed keys are their own, and a wider one is hashed and then checked.
It replaced the three tables for keys of one word, of several, and uncoded. A slot takes 8 bytes, where two of those took 4.

A key whose strings seldom repeat is now one more field, which holds their hash (`aggregate/uncoded.rs`). The other keys stay coded beside it. Before, every key of such a grouping became 16 bytes for each row and each group.

## What each change gave

Each is a query that the change dominates, in processor milliseconds, alone. There were two runs, with the best of two or three times in each.
The changes were built together, so no figure is of one by itself. Queries that none of them touches moved by up to 5%.

| Change | Query | First run | Second run |
| --- | --- | ---: | ---: |
| Tags, for integers | `last_click` | 388 to 321 | 361 to 356 |
| | `receivables_aging` | 163 to 147 | 180 to 175 |
| Uncoded strings as a field | `distinct_paths` | 473 to 356 | 557 to 399 |
| | `subledger_to_ledger` | 394 to 343 | 413 to 366 |
| An exact sum is one word until it overflows (`aggregate/narrow_sums.rs`) | `top_customers` | 157 to 142 | 197 to 178 |
| | `history_by_industry`, with few groups | 225 to 225 | 236 to 232 |
| A join remembers the groups of a dictionary's values (`dictionary_join_keys`) | `category_views` | 137 to 103 | 156 to 124 |
| Numerics travel as their entries, not as 32 bytes each, and are read by two loads | `sum((a - b) / 2)` of 6 million rows in 500,000 groups | 1,155 to 673 | 1,298 to 780 |
| Quotients of mixed scales are rounded in one loop | `floor(a / 3)` and `round(a * b / c, 2)`, 6 million rows | 763 to 458 | 816 to 542 |
| They are compared in 128 bits | `a > b * 1000 / c` | 454 to 365 | 471 to 375 |
| Concatenation measures a batch first, and copies short parts without a call | Four of them, 2 million rows | 138 to 113 | 149 to 139 |
| A spool holds integers narrow after its first 2 MiB | A WITH query of 6 million rows, read twice | 113 to 95 | 116 to 100 |
| NULL join keys take no branch; overflowed lines are searched in a second pass | `clicks_by_plan` | 109 to 104 | 119 to 112 |
| | `contra_accounts` | 707 to 669 | 836 to 758 |
| Text is hashed by a loop for its range of lengths | `margin_audit` | 446 to 418 | 496 to 462 |
| A vocabulary has a quicker hash | `settled_exactly` | 203 to 170 | 202 to 171 |
| The distribution hash of a `smallint` or a decimal makes no `Numeric` | `find_family` | not yet built | 123 to 106 |
| | `double_postings` | not yet built | 282 to **298** |
| Timestamps are shifted by months once for each day | `month_on_month`, which has that hash too | not yet built | 396 to 353 |

## What lost

| Change | Query | First run | Second run |
| --- | --- | ---: | ---: |
| The table of tags in the interner (`bda84495e`). Its slots are twice as large, and a string is still checked by a second load. | `best_products` | 328 to 319 | 293 to 323 |
| The same for DISTINCT, whose own set already had its tags in its slots | `postings_per_order` | 608 to 650 | 638 to 708 |
| Dividing 64 bits inside `Numeric::trimmed`, which was then no longer inlined | `double_postings` | 248 to 286 | |

All three were removed. The first two were still there for the figures above and below.

## All of it together

Processor seconds for a deck from 20 clients, with both clusters running at once. There were two runs. The peak was 213 MiB before and 210 after.

| | Before | After | Ratios |
| --- | --- | --- | --- |
| `marts` | 33.8; 37.8 | 30.8; 32.0 | 0.91; 0.85 |
| `skewed` | 12.0; 11.7 | 10.8; 10.7 | 0.90; 0.92 |
| `bazaar` | 7.0; 6.9 | 6.9; 6.6 | 0.99; 0.95 |
| `dashboards` | 3.5; 3.5 | 3.3; 3.5 | 0.95; 1.00 |
| `reconciliation` | 11.3; 11.1 | 11.0; 10.9 | 0.97; 0.99 |
| `thaler` | 4.9; 4.9 | 5.1; 4.9 | 1.03; 1.00 |
| `kestrel` | 4.5; 4.1 | 4.6; 4.2 | 1.02; 1.02 |

**Wrong guess:** that a table which is twice as fast by itself would be so in a query. There it gained about a fifth. Half of its samples are at the load of a slot and at the branch for a collision.

## What would halve it

No loop has over 4%, so only rows that are never handled can give a half.

- **Fewer tables for one partial aggregation.** Each worker has its own. `cohorts` of `dashboards` turns 5.3 million rows into 3.6 million, for 200,000 groups.
  With two threads a segment in place of five, a deck of `marts` took 29.8 s against 36.1, in one run, and the other decks about the same.
- **An md5 or uuid as 16 bytes from the scan to the join.** In `customer_mart` such a key is decompressed, hashed, packed, spelled out, hashed and packed again.
- **Long sort keys by prefix.** A ranking by texts of 1.9 KB spends three fifths of its time in the kernel and `memmove`, and nothing here changed it.
- **Division**, which is still about 25 ns a row. `round(a / b, 2)` need not find sixteen digits first.
