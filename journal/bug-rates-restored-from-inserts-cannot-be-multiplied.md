# Rates restored from INSERTs cannot be multiplied (open)

**Shows.** After the restore of a dump made with `--inserts`, `sum(rate * kg)` fails with 22003.

**Cause.** Only a value that a quotient went into may be rounded. [A long value from COPY counts as one](bug-restored-rates-cannot-be-added-up.md), but a literal is exact.

**Still open.** Taking long literals for quotients would round results that the query wrote exactly. No fix has been tried.

**Test.** `promise/rates-restored-from-inserts-cannot-be-multiplied.sql`, an expected failure.
