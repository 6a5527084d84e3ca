# The quotient of a reloaded rate differs in its last digit (open)

- **Seen:** An independent review found that `rate::text::numeric / 7 <> rate / 7` in 9 of 3,000 rows, where `rate` is a product of quotients. And of 3,000 values of `rate * kg` that the previous build had stored,
  231 differed in the 38th digit from those computed afresh. Both were equal before [guard digits](bug-weighted-average-of-equal-rates-differs-from-the-rate.md). A value that was rounded only once, like `rate` itself, still is.
- **Cause:** Text and earlier files hold 38 digits. A computed value has 15 more, which can tip the rounding of the next step.
- **Tried:** Arrays and rows had the same fault, and now hold the guard digits. Text cannot, unless a numeric has more than 38 digits, and earlier files never will.
- **Why the guard digits stay:** Of 1,500 random identities and sums, they mend 156 and spoil one, in which a value under 1e-53 cancels. Without them a difference of running sums was not its term in most rows.
- **Test:** `wrong/quotient-of-a-reloaded-rate-differs-in-its-last-digit.sql`, an expected failure.
