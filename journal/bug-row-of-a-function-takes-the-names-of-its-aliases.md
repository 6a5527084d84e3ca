# The row of a function takes the names of its aliases (open)

**Shows.** The whole row of `f() x (a, b)`, where `f` returns a table's rows, has that table's field names. Once it has passed through a subquery,
those give 42703 here, and the aliases are accepted in their place.

**Likely cause.** The row is bound as a record of the aliased columns, and not as the table's type.

**History.** The build before the recent fixes was wrong here too. No fix has been tried.

**Test.** `promise/row-of-a-function-takes-the-names-of-its-aliases.sql`, an expected failure.
