# Less work for the close's heavy queries

## The problem

At 20 billion events [our own code takes eight times the limit](where-the-time-goes.md), and no function has over 3% of a host's profile. Small data hides what that size costs: its ids are narrow, and its dimensions fit in the cache.

So 16 segments of 256 MiB got a slice of the full data: every twelfth shipment of 91 days, with the full ids and all 20 million shippers. That is 208 million events, and each segment has what one of 192 has for those days.
Weighted by the deck and the days that each query reads, this profile was flat too. Look-ups of shippers took 15%, scattering 6%, and nothing else much over 4%.

Figures are processor seconds of release builds, on 12 cores of their own beside 20 overloaded ones. Equal runs differ by up to a fifth, so shares of the profile say more than times.

## What was kept

**Prefetching in large tables.** A ranked index of 20 million keys takes 5 MB, and their bitmap 2.5. Look-ups now ask for the entry of the key that is 96 rows on.
In a small C program with such keys, a rank took 3.2 ns against 7.4, and a byte of 20 MB 3.5 against 4.3. Huge pages took that byte on to 2.7, and were not built.

**One rank for each scattered row.** Each column had moved its own cursors, so a write waited for the last one to the same target. The pass that counts the targets now keeps each row's rank, which takes four more bytes a row while a buffer is emptied.

| Percent of the query's profile | Before | After |
| --- | ---: | ---: |
| Prefetching: the ranked index in `history_by_industry` | 28.6 | 15.2 |
| The gather from 20 MB in that query, without named keys, as at full size | 19.0 | 17.4 |
| Naming keys in `contract_accrual`; `dozen_joins`; `history_by_industry` | 7.6; 9.4; 15.0 | 3.8; 8.1; 14.3 |
| Ranks: `into_pages` in `rebate_threshold`; `dwell_time`; `receivables_aging` | 9.2; 8.7; 4.8 | 6.4; 7.0; 5.1 |

The counting pass grew, and is not in the last row. In `dwell_time` it is probably the 1.7% of an inlined function, against 1.0 before. So ranks gain only 1 to 2% of a query, and nothing for narrow rows.

These are three alternating rounds. The second build also had the two changes that were removed, and prefetched from 512 KiB up. That made a gather from 600 KB slower, so the bound is now 2 MiB, which was not timed.

| | Before | After | Ratio |
| --- | --- | --- | ---: |
| `revenue_rollup` | 2.71; 3.27; 3.42 | 2.72; 2.55; 2.74 | 0.85 |
| `history_by_industry` | 5.64; 4.85; 5.56 | 4.72; 4.86; 4.53 | 0.88 |
| The same without named keys | 5.80; 5.54; 5.68 | 5.63; 5.22; 5.13 | 0.94 |
| `dwell_time` | 23.8; 19.3; 23.5 | 19.7; 18.7; 21.9 | 0.91 |
| `customer_reach` | 6.13; 6.67; 5.82 | 5.65; 5.72; 5.63 | 0.91 |
| `receivables_aging` | 5.89; 5.39; 6.07 | 5.48; 5.26; 5.45 | 0.93 |
| `dozen_joins` | 8.08; 8.52; 8.66 | 7.79; 7.85; 8.27 | 0.95 |
| `rebate_threshold` | 10.5; 11.5; 11.4 | 11.6; 10.2; 10.4 | 0.96 |
| `unbilled_deliveries` | 5.20; 4.87; 4.89 | 5.18; 4.96; 5.38 | **1.04** |
| `contract_accrual` | 5.04; 5.94; 5.51 | 6.28; 5.73; 5.82 | **1.08** |
| The same, in three later rounds | 6.13; 5.64; 5.96 | 5.67; 5.44; 5.47 | 0.93 |

The profile explains only 1 or 2% of `dwell_time`'s gain, so the rest is noise. The deck gains about a twentieth.

**Bitmaps for a distinct count only if a segment fills their words.** At full size `customer_reach` had 1.3 million consignees on a segment, for 12 million words. So each row had a word to itself, and the motion sent 2.8 GB.
The planner had counted the values in a word over the whole cluster. Among relays it now also wants two on each segment.
On 12 hosts of 4 segments, such a count of 62 million rows took 8.3 processor seconds and sent 645 MB with `bitmap_distinct_count`, and 5.5 and 274 without.

**More first groups among many segments.** The same motion sent 11.9 million rows to one segment, against a mean of 1.3. They are the NULLs, which [a partial grouping should go on reducing](the-least-to-move.md#three-skews-that-only-a-wide-cluster-shows).
But it looked for them among its first 64 groups, and they are four groups of about 1% each. It now looks among two groups for each segment. That cause was reckoned, and the change has only a unit test.

## What lost

| Design | Outcome |
| --- | --- |
| Sorting only the first row of each run of a window's key, in 34fb8317a | I guessed that a shipment's ten events lie together. The runs average two rows, so it never fired in `dwell_time`. With runs of eight it took 6.1 s either way. |
| A band's eight tests as bytes of one word, in f38620968 | The compiler still widened them. The look-up kept 10.6% of `contract_accrual`, against 11.3. |

## Reckoned, and not built

At full size, a query takes about 30 processor seconds more for each GB that it sends than this slice predicts. That is a third of the deck. How much of it is for bytes, for messages or for those VMs' tunnels is not known.

| Design | Reckoning |
| --- | --- |
| A relay that hashes again, in place of a byte for each row | 12 GB of a deck's 127, for about the same processor time |
| Sorting a message by its widest key, and sending the gaps | 18 GB, for about 11 ns a row. It would lose on a network that costs less. |
| More than 2,048 pieces for a cut window | Measured by the pieces' size, a row takes 172 ns in pieces of 100,000 rows, and 207 in those of 400,000, as at full size. But each piece is computed with the edges of all the others. |
