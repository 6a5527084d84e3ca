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

Portals across SET ROLE, exports and external tables were read and not staged.

Two differences give no right, and were left. `FOR UPDATE` of a view needs UPDATE on its tables, where PostgreSQL wants it on the view.
And `pg_read_all_data` does not open `pg_authid`.
