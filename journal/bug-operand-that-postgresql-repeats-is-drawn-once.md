# An operand that PostgreSQL repeats is drawn once (open)

**Shows.** PostgreSQL computes the left side of BETWEEN twice, and that of IN once for each item that has a column. Here a subquery left of BETWEEN,
and `nextval` left of such an IN, draw once, so the answers differ.

**Likely cause.** Both comparisons of BETWEEN share one bound subquery, and IN is bound as one list.

**History.** The build before the recent fixes was wrong here too. No fix has been tried.

**Test.** `wrong/operand-that-postgresql-repeats-is-drawn-once.sql`, an expected failure.
