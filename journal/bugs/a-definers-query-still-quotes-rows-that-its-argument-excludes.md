# A definer's query still quotes rows that its argument excludes

- **Found by** an independent test.
- **How it shows.** A SECURITY DEFINER function that is called for each row fails with 22P02, and quotes an IBAN from a row that its argument excludes. Called once with a constant, it is right.
- **Cause.** `decorrelate/selection.rs` takes a condition down to its relation only in some shapes. It stops at a subquery's value and at an output that can fail, and draws no condition from an OR. `implied` follows only one equality, between bare columns of one type.
- **Test.** `rights/a-definers-query-still-quotes-rows-that-its-argument-excludes.py`, an expected failure.
- **Still open.** The first query, with `key = (SELECT wanted)`, is new since 0.5.0: it worked before such subqueries became exact from the start. The other six fail there too.
