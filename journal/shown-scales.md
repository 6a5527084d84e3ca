# A numeric as a decimal and the scale to show

## The problem

PostgreSQL shows `coalesce(tip, 0)` as `1.250` in one row and `0` in the next, so its type here is a `Numeric`, whose values are strings of bytes.
[Typing](numerics.md) finds the `Decimal` in one expression where nobody can see the scale, and `sum_without_zeros` finds it directly beneath a sum.
Neither sees through a column. Modelling tools write the COALESCE in one CTE, a UNION ALL in the next, and the sum five joins later.
`sum(coalesce(tip, 0) + coalesce(bonus, 0))` cost 170 ns a row, and the same sum with `0.000` cost 9.6. That second figure is the roofline: it is mostly the scan.

## Options

1. **A second form of `Numeric` column**, with one scale and the shown scales beside it. Every operator, motion, file and spill would have to know it, and each batch would have to check that its values fit. Not built.
2. **A flag for "has the greater scale"**, which costs a bit. A product of two such values has three scales. Not built.
3. **Split the column in the planner**, into a `Decimal` and an `Int2`. The executor then needs four small functions and nothing else. This was built.

`scale()` passes through the operators that matter. The scale of a COALESCE or CASE is the same choice among the scales, that of a sum is the greater, and that of a product is their sum.
A scale is NULL just where its value is, so neither half has to test the other. Comparisons, sort keys, counts and casts read only the value, and pruning drops the scales that nothing shows.

| Operator | Value | Scale |
| --- | --- | --- |
| `sum`, in a group or a frame | `sum` | `max` |
| `min`, `max` of a group | The scale travels in two further places of the value | Taken out again for each group |
| A grouping key | The key | That of any row |
| `lag`, `first_value` and the like | The same call | The same call |
| UNION ALL | Widened to hold all inputs | Made for the inputs that have none |

A `Decimal` fails beyond 38 digits, and a `Numeric` does not. So arithmetic is split only if a bound on its values fits, and bounds are carried beside the columns, since every sum's type has all 38 digits.
A sum is taken to stay within 10¹¹ times the largest term that its type allows. One that passed 38 digits after all would fail with 22003.

## Results

Processor milliseconds on a busy machine, for 12 million rows (`bench/benchmarks/slow_shapes.py`) and for 6 million lines of `marts`.

| Case | Before | After | Its control | DuckDB |
| --- | ---: | ---: | ---: | ---: |
| `mixed_scales` | 2,034 | 154 | 105 | 389 |
| `null_in_list` | 1,159 | 35 | 34 | 94 |
| `best_products` | 1,623 | 515 | | |
| `customer_mart` | 7,015 | 4,202 | | |
| `order_pivot` | 162 | 85 | | |

CASE and COALESCE now blend their branches without a jump for each row. That came in the same step, and moved the control from 115 to 113.

## Wrong guesses, and what is left

A sum of sums was first allowed to grow a thousandfold. That left the second sum of `price * quantity + tax` a `Numeric`, although it has the same terms as the first.
Then any term whose type had 38 digits was taken for a sum. But `coalesce(a, 0) * coalesce(b, 0) * 10` of two `numeric(18,2)` has that type too, and a dozen of its largest values overflowed.
So each column now has a second bound, as if its sums had one term each, and a sum may grow to 10¹¹ times that.

Quotients, and columns that are declared plain `numeric`, are still `Numeric`s. A quotient by a constant such as `100.0` is exact for small dividends, and could be split too, with a shown scale above the held one.
