# Huge partitions: cut by a sample, and joined up by their edges

## The problem

A window's partition had to be whole on one worker, and so did a group whose median was wanted. With one shipper owning 30% of
the rows, or with no PARTITION BY at all, the cluster waited for one core, and more segments did not help. Only running counts and sums were
[shared out](sorting-and-windows.md#a-running-total-in-pieces), and only over a bare scan ordered by an integer or a date.
`(array_agg(x ORDER BY t))[1]` over that shipper did not finish: it built the whole array, and failed with 53200.

## What was built

- **Cuts from a sample.** Each segment holds its rows and samples their keys. One segment sorts the samples and chooses
  splitters, for just the partitions that turn out to be large. The planner only decides that there may be one.
- **Edges and interiors.** A segment sorts its pieces, and tells every segment the first and last few rows of each, with the count and the
  aggregates of the rows between. A piece is computed with the other pieces' edges around it, by the code that computes a whole partition.
  So `lag`, `nth_value`, exclusions and sliding frames needed no new code. Only ranks and open frames add in what the tape omits.
- **Percentiles by weights.** Rows are grouped by their value, and the percentile or mode is taken of those groups, weighted by their counts.
  If the values are many, the same splitters first *coarsen* them: one exchange of counts finds the pieces that hold the wanted ranks,
  and each value elsewhere is replaced by a splitter.
- **Peers by grouping.** Peers cannot be parted, and a RANGE frame can reach any distance, so cutting does not serve `rank() OVER (ORDER BY status)`
  or a seven-day total. But then the groups of peers are usually few. The window runs over one row for each, and is joined back on.
- **First elements by ranking.** An ordered array that is used only by constant subscripts is made from the rows whose `row_number` is that low.

## Options

Only those with numbers were built.

| For | Option | Outcome |
| --- | --- | --- |
| The cuts | From statistics, as before | They know a range for integers and dates, and nothing after a join or a grouping. |
| | From a second scan, `ORDER BY random() LIMIT n` | It needs an input that can be read twice, and decodes the keys again. |
| | **From the held rows** | It works for any input. In `rebate_threshold`, with 12 clients, 3.02 processor seconds against the old 2.60. |
| | **The same, for only the keys that statistics call common** | 2.79. The other 70% of the rows take the plain path, for a second scan. |
| What pieces exchange | A running state for each function | Every function and frame would be written twice. |
| | **Edge rows and totals** | One number, how far a call can reach, decides whether a window can be cut. |
| Medians | A window in pieces with a filter on the rank | Every row would be moved and sorted. |
| | The existing narrowing, with histograms added up over the cluster | No row moves, but if the groups turn out to be many, the plan has no motion to fall back on. |
| | **Coarsening** | Small groups pass through unchanged, so a wrong estimate costs only time. |
| First elements | An arg-min fold | It serves only subscript 1, and copies a wide value each time that a better row comes. |

## Measurements

`scattered` with 100 million events, on 8 segments that share one VM of 8 cores; one client; the mean of two runs. Each query is a checksum over
the window's results for 25 million events, and gave the same before and after. With only 8 cores, wall time can fall to no less than an eighth of processor time.

| Seconds: wall, and processor | Before | After |
| --- | --- | --- |
| `ntile(100)` over everything | 1.96, 3.0 | 0.45, 3.1 |
| `rank` over everything, with ties | 0.87, 1.5 | 0.33, 2.3 |
| `row_number` over everything, nearly in order already | 0.57, 3.9 | 0.49, 3.4 |
| `lag` by shipper | 1.50, 5.4 | 0.81, 5.6 |
| Sum of the last seven rows by shipper | 1.97, 6.4 | 0.83, 5.8 |
| Sum of the last seven days by shipper | 0.97, 4.3 | 0.47, 3.4 |
| Two percentiles of three groups | 1.66, 6.0 | 0.47, 3.3 |
| One median of timestamps | 0.60, 1.5 | 0.16, 1.1 |
| One mode | 0.99, 1.8 | 0.01, 0.07 |
| `(array_agg(..))[1]` by shipper | 53200 | 0.08, 0.5 |
| `rebate_threshold`, in two alternating rounds | 0.35, 2.46 and 0.31, 2.07 | 0.35, 2.38 and 0.34, 2.28 |

The VM's speed drifted by up to a fifth between rounds, so smaller differences in processor time mean little.
Coarsening made `customer_reach` dearer, 0.32 s against 0.23, so below 4 million rows a group's percentiles of one number are still selected on one segment.

We expected cutting to save processor time as well, since pieces are sorted in cache. It does not: holding the rows, searching the splitters, and writing the
sorted pieces aside cost more than the merge that they replace. The first search went row by row, and took 45% of a median's time.
Taking each step for all rows together brought two percentiles from 4.4 s to 3.3.

## What is still on one segment

- A running or open-ended sum of floats, or a variance of them. Its rounding depends on taking each row in turn.
- A RANGE or GROUPS frame with an offset, when the groups of peers are more than 64,000. Its edge has no bound in rows.
- `lag` or `nth_value` by an offset that is not a constant, or beyond 4,096; and `string_agg` or `array_agg` over an open frame.
- A window whose longest row, times the rows of a piece's edges, is more than a few megabytes. The number of pieces first went by the mean width,
  and `lag(body, 1000)` then failed with 53200 where 3,000 rows of 100 kB came last among 600,000 short ones. It now allows for the widest row too.
- One huge group of peers among very many, under a call that looks at peers.
- The last step of a mode, which sees each distinct value of its group once.
- A percentile beside `string_agg`, or with a fraction that is not a constant.
- A huge partition that the estimates give no hint of, since the planner must ask for the sample.
