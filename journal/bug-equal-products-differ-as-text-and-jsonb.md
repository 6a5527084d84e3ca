# Equal products differ as text and jsonb (open)

- **Seen:** An independent review found that `rate * kg * rate` and `rate * rate * kg`, which are equal, differ as text and as jsonb in 126 of 300 rows. Without guard digits they differed in 191, also as numerics.
  Where terms cancel, more printed digits are wrong: a `stddev` of such rates shows 53, of which 41 are PostgreSQL's.
- **Cause:** Each step rounds the last guard digit, and [text holds them all](bug-quotient-of-a-reloaded-rate-differs-in-its-last-digit.md).
- **Tried:** With 38 digits in text these agree, but then what is computed from a restored dump differs from its source.
- **Left to try:** Exact numerics of more than 38 digits, or guard digits in dumps alone.
- **Test:** `wrong/equal-products-differ-as-text-and-jsonb.sql`, an expected failure.
