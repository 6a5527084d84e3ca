# The system catalogs

**Problem.** Every client begins by reading `pg_catalog`, each with queries of its own: psql's `\d` alone sends about ten, with outer joins, lateral
subqueries and casts to `regclass`. Our catalog is a persistent map in the coordinator's memory, not a set of tables. It may hold tens of thousands of
tables, and the close must not pay for any of this.

## Where the rows come from

| Option | For | Against |
| --- | --- | --- |
| Recognise known query texts | Little work | The next version of any client breaks it |
| Store the catalog as tables, as PostgreSQL does | No special scan | A second copy to keep in step, and `\d` would need the segments |
| Have the binder put the rows in the plan, as VALUES | The seam that we had | A plan would hold every column of every table, and is copied several times |
| **Compute them in a scan on the coordinator** | Only wanted columns, a batch at a time; joins and sorts spill as usual | One more leaf for the planner |

The first three were reasoned away, not built. A relation is now one declaration: what its rows stand for, and a formula for each column.
We meant to write `information_schema` as SQL views over `pg_catalog`, as PostgreSQL does. Declared directly it was no longer, needed no second mechanism,
and reads one table's columns without joining five relations.

There are no indexes, so the planner hands the scan the constants of `=` and `IN`, and the scan computes a row's other columns only if those match.
With 30,000 tables of 20 columns, on a development build and a machine whose load was near 100, best of two, including psql's start:

| | ms |
| --- | ---: |
| `\d` of one table | 140 |
| `\dt` of all | 199 |
| `information_schema.columns` for two names, before `IN` was handed down | 1,565 |
| the same, after | 84 |
| all 600,000 rows of it | 1,761 |
| SQLAlchemy reflecting one table, whose join reads all of `pg_attribute` | 411 |

Forty clients at once each joined and sorted all 600,000 rows. All finished, and the coordinator peaked at 863 MiB of its 1,024, from 265 MiB before.

## Functions of the catalog

`pg_get_userbyid(relowner)` takes a column, so it cannot be folded while binding, and expressions are evaluated where the rows are.

- **Rewrite each call as a subquery** over a system relation. It would run anywhere, but a subquery is not an expression: two calls in GROUP BY and in the
  select list would not be equal, and `pg_cancel_backend(pid)` must act once for each row.
- **Send the catalog with the plan.** Tens of megabytes, passwords included, to processes of 256 MiB.
- **Keep the call an expression, and bring its rows to the coordinator.** Chosen, on reasoning alone. A call on constants is folded first, so
  `WHERE tenant = current_setting('app.tenant')` still filters on the segments.

The first version moved rows only for filters and projections, and would have refused the rest. Aggregates, windows and join conditions took about five lines each.
What stays refused is what must run on a segment: a CHECK, a recursion's step, and the choice of rows in a replicated table.

Each statement gets a handle on its snapshot, whether or not it uses it. Making that was 31 of 2,966 samples of the coordinator's time on a one-row lookup.

## Oids

An object's id was its term and a counter, in 64 bits. Hashing that to 32 would collide at these sizes, so ids themselves are now small: the leader counts,
and the catalog remembers the highest that was committed. Temporary tables could use them up in a few years, so they wrap and pass over those in use.
Our first design let roles share that counter. But a session can outlive its role, and anyone can run a counter forward with CREATE and ROLLBACK, so the
session could have come to be a later role. Roles have a counter of their own, which never wraps.

## What the clients taught

Each test runs one program against Ledgerline and PostgreSQL, and compares what it prints.

- pandas' `to_sql` creates an index unless told not to. A plain index is now skipped with a notice; a unique one is still refused.
- SQLAlchemy asks for `default_table_access_method`, and psql's `\dd` for the hidden column `tableoid`.
- dbt's snapshots qualify columns with the database's name, which the binder did not allow.
- sqlsmith aborts unless every type in `pg_proc` is in `pg_type`, and it showed that `pg_operator` listed the binder's private names.

## A plain CREATE INDEX

pandas' `to_sql` sends one by default, so refusing it with 0A000 broke that client. It now gives a notice and makes nothing, which cannot change an
answer. A unique index could, and is still refused. Nothing was measured for this choice.
