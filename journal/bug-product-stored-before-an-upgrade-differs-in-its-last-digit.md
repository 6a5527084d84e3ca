# A product stored before an upgrade differs in its last digit (open)

- **Seen:** Of 3,000 values of `rate * kg` that the previous build stored, 900 differ in their last digits from those computed from the same inputs after the raise to version 3. So do 175 of the rates, which took several steps.
  A stored `rate * kg` still equals the product of the *stored* rate, but 10 of 3,000 stored quotients differ from that rate's.
- **Cause:** The earlier build rounded each step to 38 digits. With [guard digits](bug-weighted-average-of-equal-rates-differs-from-the-rate.md) the result is PostgreSQL's, and the stored one is not. What it lost is in no file.
- **Tried:** [Seven other ways](bug-quotient-of-a-reloaded-rate-differs-in-its-last-digit.md#what-was-tried). To compute what the earlier build did is to bring back its wrong answers. To compare by fewer digits loses rows in joins, unless every table that is distributed by such a key is placed again.
- **Why the guard digits stay:** Without them 11,508 of 39,000 identities and sums are wrong in every cluster, for good. This affects only rows stored before the raise, until they are computed again.
- **Test:** `wrong/product-stored-before-an-upgrade-differs-in-its-last-digit.py`, an expected failure.
