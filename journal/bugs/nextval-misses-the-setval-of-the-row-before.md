# `nextval` missed the `setval` of the row before

**Seen.** `SELECT setval('s', nextval('s') + 10) FROM t` reserves a block for each row. PostgreSQL gives 11, 22 and 33, and Ledgerline gave 11, 12 and 13.

**Cause.** Columns are computed one after another. That was refused for `currval`, but not for `nextval`.

**Fix.** If one list makes both calls and names the same sequence in them, a second row gives 0A000 before any call is made.
Such calls at different levels of a query give it at once.

That left names which each row computes, since `setval(oid, nextval(oid) - 1)` over `pg_class` is right and common. Only running the query tells whether two rows name
one sequence. So the coordinator, which serves every call, counts them: a sequence that is set may not be drawn from, or only once if every `setval` draws from its own.
The call that would break this gives 0A000. The calls before it stand, as after any other error. An identity column's draws now count too, and a `currval` elsewhere in the query no longer skips the check.

A window that looks for equal names before any call would leave no effect. But it would compute names that a CASE or a LIMIT spares, and could not compare two levels of a query.

**Test.** The regression script of the same name.
