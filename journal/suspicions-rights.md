# Attacks on rights that failed

An independent review tried these as an ordinary role, beside PostgreSQL 15 wherever it has the statement. What did work has files of its own: a
[partition's check](bug-a-tables-owner-runs-a-check-as-the-owner-of-a-partition.md), a [rename](bug-renaming-a-table-runs-planted-code-as-its-logs-owner.md),
a [file log](bug-a-load-runs-the-defaults-of-a-planted-file-log.md), an [error log](bug-reading-an-error-log-runs-a-planted-view.md) and
[EXPLAIN](bug-explain-of-a-view-prints-what-a-function-made-of-a-hidden-value.md). All five are where Ledgerline does something that PostgreSQL does not.

| Subject | What held |
| --- | --- |
| Settings | `role`, `session_authorization` and `ledgerline.*`, in any case, by SET, `set_config`, a function's or a role's settings, and at startup. |
| Reserved schemas | Creating in or moving to `pg_catalog`, `information_schema` or a made-up temporary schema. |
| Reading without SELECT | Defaults, checks, parameters' defaults, LIMIT, EXECUTE and CALL arguments, partition bounds, PL/pgSQL expressions; whole rows and subqueries in RETURNING, SET, WHERE, MERGE and ON CONFLICT. |
| Messages | Check, NOT NULL, partition and key violations, deferred ones too, and foreign keys' actions quote no value to a role that may only write. |
| SECURITY DEFINER | Arguments run as the caller. The owner's rights are gone after an error, a handler, a timeout and a rollback to a savepoint. A new owner waits for an open replacement. |
| REFRESH | Its functions keep no setting and make no temporary table. They cannot run a SET ROLE, or any other statement that is not a query. |
| Stored text | PL/pgSQL variables and labels named like a view's or a check's columns; renaming one's own table and columns to those of a hidden one in the same view. |
| REVOKE | Prepared statements on each coordinator, a transaction that has altered its own role, an imported snapshot, the session of a dropped role. |
| System views | `pg_authid`, also through a view; `pg_stats`; `pg_sequences`; others' queries; the plans in `gp_stat_query_nodes`. |
| Dumps | Quotes, backslashes and semicolons in names, literals, settings, bounds and labels are all quoted in `pg_dump`'s output. |

A second review attacked those fixes. It found two more routes, [through a closed schema](bug-explain-prints-what-came-from-a-closed-schema.md) and
[a shadowed file log](bug-a-load-runs-the-defaults-of-a-shadowed-file-log.md), and [a missing check](bug-a-branchs-owner-sets-the-template-of-the-whole-table.md). These held:

| Subject | What held |
| --- | --- |
| Partitions | A superuser's SPLIT, EXCHANGE, ATTACH, DETACH, rewrite, VACUUM and ANALYZE of her table run none of her code as him. `ONLY` is no way round the owners of partitions. A branch's owner reaches nothing outside it. |
| Foreign keys | Actions are never carried out, so no default or check runs. `TRUNCATE ... CASCADE` needs the right on each table. |
| Portals | A cursor's functions ran as the role that declared it, after `RESET ROLE`. |
| Files | Exports, external tables, and `LIKE` of one, give a role without the right no file. |
| Views | A function that is inlined in a view reads by the caller's right, not the view owner's. |
| EXPLAIN | Subqueries in LIMIT, conditions and series are not printed as values, nor are results in writes, WITH and MERGE. |

As in PostgreSQL, a table that leaves a partitioned one keeps the checks that it had there, and they then run as its own owner. So whoever attaches
or exchanges his table into another role's trusts her checks. A table's owner may split, rename, detach and drop partitions that are not hers;
she could read their rows and drop them all anyway. Row counts in EXPLAIN are not hidden.
