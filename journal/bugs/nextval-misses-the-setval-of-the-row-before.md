# `nextval` missed the `setval` of the row before

**Seen.** `SELECT setval('s', nextval('s') + 10) FROM t` reserves a block for each row. PostgreSQL gives 11, 22 and 33, and Ledgerline gave 11, 12 and 13.

**Cause.** Columns are computed one after another. That was refused for `currval`, but not for `nextval`.

**Fix.** If one list makes both calls and names the same sequence in them, a second row gives 0A000 before any call is made.
Such calls at different levels of a query give it at once.
A sequence that is computed for each row is not checked, since `setval(oid, nextval(oid) - 1)` over `pg_class` is right. If several rows name the same one, the bug remains.

**Test.** The regression script of the same name.
