# Roles and grants

Three hundred analysts need their own logins, and the night's load must not be theirs to read, change or hold up. The reference is
PostgreSQL 15: `scripts/roles.sql` and `scripts/privileges.sql` put some 380 statements to both and compare rows, tags and SQLSTATEs.
[security.md](../docs/security.md) is the user's view. The choices below were reasoned, and only one side of each was built.

## Where rights are checked

| Option | |
| --- | --- |
| On the finished plan, as PostgreSQL's executor does | A plan no longer says which view a scan came from, or whether an UPDATE read a column or only copied it. Every rewrite would have to carry that. |
| **In the binder** | It knows both. Views are text, and prepared statements are bound again at each run, so there is no cached plan to invalidate. |

PostgreSQL lets one prepare a statement, or define a view, on a table that one may not read, and reports a misspelt column before a
missing grant. So the binder only notes the first refusal, and raises it at the end if the statement is to run.

With 300 grantees on a view, the median `EXPLAIN` of it took 0.38 to 0.63 ms for one of them and 0.54 to 0.64 ms for a superuser, whose
check looks at no grant (three rounds of 1,000, a development build, on a busy machine). The cost is lost in the noise. Segments know
nothing of roles.

## Where grants are kept

The obvious place is in a table's definition. But a definition changes only under the table's exclusive lock, and travels in every plan.
A GRANT would wait for the night's load, and anyone who could lock a table could put off their own REVOKE. So grants lie in a map beside
the definitions, and change by compare-and-swap with no lock. The price is a `40001` where two transactions change the same grants.

A change of owner does take the lock. Without it, a view's owner could replace its text in an open transaction, let an administrator read the
old text and take the view over, and then commit.

The rules that span objects (no grant to a dropped role, no cycle of members) are checked again as the commit record is applied, so they need no
lock either.

WITH GRANT OPTION is refused. It is the only reason for a grant to have a grantor, and for REVOKE to cascade; a group that owns the tables does
the same job.

## Which commit's rights

A snapshot carries its catalog, so under REPEATABLE READ the simple thing is to use that one's grants. Then a transaction that is kept open
never notices a REVOKE, and a demoted superuser stays one. So each statement takes definitions from its snapshot, and roles and grants from the
latest commit. That costs such a statement the round trip to a majority that READ COMMITTED already pays. A table that has been dropped since
keeps the grants that it had last, or the nightly swap would fail every report in progress. A new right does not open
[an old definition](bugs/repeatable-read-joins-old-definitions-to-new-grants.md).

## Logging in

The exchange is some 100 lines over RustCrypto's HMAC and PBKDF2, and is tested against RFC 7677's example, libpq and tokio-postgres. pgwire has
one too, but only together with its whole server framework and an X.509 parser, which would spare us little but the splitting of two messages.

A name without a usable password gets a decoy verifier, whose salt comes from the name and a secret that the coordinators share. A random salt
would give it away at the second try, and one of each coordinator's own at the first failover. On the same machine, the median login from libpq took 3.5
to 3.9 ms, a wrong password 3.6 to 5.5 ms and an unknown name 3.5 to 4.2 ms.

## What attacking it found

Some fifty hand-made statements from a role with few grants (whole-row references, lateral functions, subqueries in LIMIT and DEFAULT, a temporary table or
a CTE named like a view's table, `set_config`) reached no row and no right that they should not. We had expected the holes to be there. They were in
what *any* role may do, which is to make temporary views:

| Attack | Before | Now |
| --- | --- | --- |
| Commit long temporary views | Sixteen of 2 MB and some small ones filled the catalog, and a superuser's CREATE TABLE failed. | Each role's may take 2 MiB. |
| Make them in a transaction that never commits | 350 of 4 MB took the coordinator to 1,435 MiB, against a cap of 1,024. | They are charged to the session, which gets `53200`. |

Reading the code found one more. `COPY t ... LOG ERRORS` appends to `t_errors` if there is one, so whoever may create in the schema could make it
first and collect the rejected rows. A log that is not named must now belong to the loader, or to a role that may read `t`.
