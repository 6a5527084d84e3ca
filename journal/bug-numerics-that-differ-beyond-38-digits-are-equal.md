# Numerics that differ beyond 38 digits are equal (open)

- **Seen:** An independent review found that two inputs of 40 digits that differ in the last are equal to `=`, DISTINCT and keys, so an upsert of one changes the other's row.
  `floor`, `round` and a cast to `bigint` round twice, as in `floor(12345678901234567891.999…)`. The cube of a loaded `1.0000000000000001` equals its first 38 digits. Before version 3 all of these fail with 22003.
- **Cause:** Text does not tell a rounded value from an exact one. So a long input [counts as a quotient](bug-restored-rates-cannot-be-added-up.md), and its digits beyond the 38th [as guard digits](bug-quotient-of-a-reloaded-rate-differs-in-its-last-digit.md), which comparisons ignore.
- **Tried:** To refuse such input is to refuse a dump, or to restore it with other values, which spoils far more. To refuse more of the inputs that pass for a round number also spoils restores, and leaves the keys wrong.
- **Left to try:** Exact numerics of more than 38 digits, or a dump that marks its rounded values.
- **Test:** `wrong/numerics-that-differ-beyond-38-digits-are-equal.py`, an expected failure.
