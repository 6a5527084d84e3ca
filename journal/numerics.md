# Numerics: two types behind one name

## The problem

Money is `numeric`, so most sums and many filters in the close are numeric arithmetic. PostgreSQL gives every *value* a
scale of its own and shows it: `coalesce(amount, 0)` is `12.50` in one row and `0` in the next, and a quotient's places
depend on its operands' digits. Columnar engines give each *column* one scale, which is fast and prints differently. The
contract asks for PostgreSQL's text, and the benchmark asks for DuckDB's speed.

## Options

Nanoseconds a row on batches of 4,096, best of 500, from the cases that `cargo bench --bench kernels` now runs. `price` and `paid`
are `numeric(12,2)`, and 30% of `paid` is NULL.

| Expression | Held as | ns a row |
| --- | --- | --- |
| `price + price` | 64 bits, unchecked | 0.3 |
| `price * int` | 64 x 64 into 128 bits, unchecked | 1.2 |
| `price * (1 - paid) * (1 + price)` | 128 bits, checked | 3.7 |
| `price - coalesce(paid, 0)` | one scale for the column | 1.2 |
| the same | a scale for each value | 12.0 |
| `price / int` | a scale for each value | 68 |

1. **A scale for each value, always.** Right, but ten times slower on the line that was measured both ways, and 32 bytes
   a value in every hash table and motion.
2. **One scale for each column, always.** Fast, but `0` becomes `0.00` and quotients need a scale chosen in advance.
   That is how DataFusion comes to give `round(1.5 / 7.0, 5)` as `0.21428`.
3. **Both**, chosen by the type checker. This is what was built; the two rows above are its two paths.

`Decimal(p,s)` is used whenever PostgreSQL would show all rows with the same places. Its precision is derived so that no
result can exceed it, which is why up to 18 digits nothing is checked. A literal is as narrow as its value, so
`1 - discount` stays in 64 bits. `Numeric` is for the rest, and `typing/scale.rs` turns it back into a `Decimal` where
the scale cannot be seen: in a comparison, under a cast, or added to something with as many places.

That was first meant to be a rewrite in `simplify`. It is done while the expression is built instead, because by the time
`simplify` runs the type of the `sum` above it has been fixed.

## Near 38 digits

This is how it was at first, and still is below cluster version 3.

A quotient has up to 20 places, so the product of two has 40, and analytical queries do multiply ratios. Three rules were considered:

- *Exact or fail.* It refuses `(1.0/3) * (1.0/3)`.
- *Round silently.* It breaks the contract for exact inputs.
- *Mark quotients as inexact*, and round only those. Every sum, file and motion would have to carry the mark.

The first version took a fourth way: round if an operand is a `Numeric`, since any quotient is one. But so is a column
declared plain `numeric`, whose exact products were then rounded too, and `sum` gave up places without any limit:
`99999999999999999999999999999999999999 - 0.25` lost its cents. That broke the contract, so the third rule was built after all.

It cost less than feared. A `Numeric`'s scale needs six bits of its byte, and the mark takes a seventh, so files and motions
carry it unawares. Division, roots and logarithms set it; sums and products pass it on; `round` and casts clear it. A marked result
that exceeds 38 digits gives up places beyond the 16th. An unmarked one gives up only trailing zeros, or fails with 22003.

## Any number of digits

Rounding at 38 digits made a product depend on the order of its factors. Fifteen guard digits mended that for `=`, and three rounds of patches then each traded one
wrong answer for another: a value had one identity when it was printed and another when it was compared. A wider fixed width was considered. It only moves the edge, and
a loan that is compounded monthly passes any edge within a year or two. So from version 3 a `Numeric` has PostgreSQL's digits, and PostgreSQL's limits.

- **A value** is *short* (38 digits in 128 bits, as before) or *long* (a big integer). Each operation tries the short way first.
- **A column** is strings of bytes, so the code that bounds the size of batches of text bounds these too. A long entry has room for all its places, even zeros, so its size bounds that of its key and text.
- **One key**, a string of bytes, serves to sort, group and join. It begins with the value in units of the 38th place, from which the hashes of earlier builds follow.
- **Short values keep every form:** the three planes in a file, the 32 bytes on the wire and in a packed join, an array's element and its key, and the hash that picks a segment.
  A long value has a new form in each place, and none can arise below version 3. One that equals a short value, such as `round(2.5, 70)`, hashes as that.
- **Below version 3**, [while that was served](one-served-version.md), the same arithmetic runs, and `short_results.rs` then rounds as earlier builds do. The mark, the search for underflows and `long_sum.rs` serve only that, and can go when version 2 does.
- **`Decimal`s are as they were**, and still fail beyond 38 digits.

Processor time in nanoseconds a row, for whole queries over two million rows, in a debug build on a busy machine. `n` is an unconstrained `numeric`, and the others are `numeric(p, s)`.

| Query | With guard digits | Exact |
| --- | --- | --- |
| `sum(amount * (1 - discount))` | 30 | 28 |
| `sum(n)` | 32 | 63 |
| `WHERE n > 500.5` | 37 | 75 |
| `sum(n * n + n)` | 95 | 290 |
| `sum(amount / kg)` | 67 | 145 |
| `sum(amount / kg * (1 - discount / 300) * kg)` | 1,563 | 1,207 |
| `GROUP BY n` | 327 | 478 |
| `rank() OVER (ORDER BY n)` | 1,018 | 938 |

A balance that is multiplied by a quotient again and again now grows by 20 digits each time, up to 16,383 places, as it does in PostgreSQL.

Random expressions over values of up to 120 digits were compared with PostgreSQL 15, as text and binary, in keys, joins, windows, arrays and jsonb, with and without spills.
That found two estimates of scale that differed near a power of ten. Values of 130,000 digits found that a file's sample held them whole, and ran out of memory.

## Wrong guesses

- Capping a product's precision at 38 and keeping its scale looked harmless. The comparison with PostgreSQL showed
  `numeric(30,10) * numeric(30,10)` failing on 15-digit values: 20 places leave 18 digits, and two `numeric(38,18)` would leave
  2. A capped product with more than 12 places is now a `Numeric`, which makes room by dropping zeros.
- One loop for all row-at-a-time functions keeps the crate's code to 0.86 MB, but costs more than expected: `round(price, 1)`
  took 31 ns a row and `substr` 30. With kernels of their own they take 3.5 and 15.

## Roots and logarithms

`ln`, `exp`, `sqrt` and `^` of numerics use big integers with 30 spare digits, chosen for correct rounding and not for speed. That proved
[a cliff](unseen-workloads.md), so roots, whole powers and logarithms now try 128 or 256 bits first. `exp` and fractional powers do not.
