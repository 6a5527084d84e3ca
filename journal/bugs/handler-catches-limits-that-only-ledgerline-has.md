# A handler caught limits that only Ledgerline has

`EXCEPTION WHEN OTHERS` turned a numeric of over 38 digits, or a missing built-in, into the handler's answer, because those errors have codes that PostgreSQL raises too.

Every error that comes of the 38 digits now has one hint, and no handler catches it. A value that does not fit a declared `numeric(p, s)` is still caught. Nor does a handler catch a missing function or relation
whose name begins with `pg_` or is in `information_schema`, and 26 more of PostgreSQL's functions that are missing now give 0A000. The tests are the reproduction and `long_numerics.sql`.

No format changed. The cost is that such a name is not caught even if PostgreSQL lacks it too.
