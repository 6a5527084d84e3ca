# Attacks on rights that failed

An independent review tried these as an ordinary role, beside PostgreSQL 15 wherever it has the statement. What did work has files of its own: a
[partition's check](a-tables-owner-runs-a-check-as-the-owner-of-a-partition.md), a [rename](renaming-a-table-runs-planted-code-as-its-logs-owner.md),
a [file log](a-load-runs-the-defaults-of-a-planted-file-log.md), an [error log](reading-an-error-log-runs-a-planted-view.md) and
[EXPLAIN](explain-of-a-view-prints-what-a-function-made-of-a-hidden-value.md). All five are where Ledgerline does something that PostgreSQL does not.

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

A second review attacked those fixes. It found two more routes, [through a closed schema](explain-prints-what-came-from-a-closed-schema.md) and
[a shadowed file log](a-load-runs-the-defaults-of-a-shadowed-file-log.md), and [a missing check](a-branchs-owner-sets-the-template-of-the-whole-table.md). These held:

| Subject | What held |
| --- | --- |
| Partitions | A superuser's SPLIT, EXCHANGE, ATTACH, DETACH, rewrite, VACUUM and ANALYZE of her table run none of her code as him. `ONLY` is no way round the owners of partitions. A branch's owner reaches nothing outside it. |
| Foreign keys | Actions are never carried out, so no default or check runs. `TRUNCATE ... CASCADE` needs the right on each table. |
| Portals | A cursor's functions ran as the role that declared it, after `RESET ROLE`. |
| Files | Exports, external tables, and `LIKE` of one, give a role without the right no file. |
| Views | A function that is inlined in a view reads by the caller's right, not the view owner's. |
| EXPLAIN | Subqueries in LIMIT, conditions and series are not printed as values, nor are results in writes, WITH and MERGE. |

As in PostgreSQL, a table that leaves a partitioned one keeps the checks that it had there, and they then run as its own owner. So whoever attaches
or exchanges his table into another role's trusts her checks. This was run on PostgreSQL 15 too: a superuser makes a partition of her table, she detaches it,
and his `ALTER TYPE` or `INSERT` runs her check as him, on both. One step differs. PostgreSQL's ATTACH refuses a table that lacks her check, so he must first
add it, which runs it as him. Ours adds it for him, and validates it as her. A table's owner may split, rename, detach and drop partitions that are not hers;
she could read their rows and drop them all anyway. Row counts in EXPLAIN are not hidden.

A third review found that [a call which no row needs tells its argument](a-call-that-no-row-needs-tells-its-hidden-argument.md), that
[a partition can take its sibling's label](a-partition-takes-its-siblings-label.md), and that [FOR UPDATE asked too much](for-update-asks-for-what-only-a-subquery-reads.md).
It ran no code with another role's rights. These held:

| Subject | What held |
| --- | --- |
| Portals | Nine statements, bound as one role and executed as another, both ways. As in PostgreSQL, tables go by the role at Bind, and interpreted functions by that at Execute. Unlike there, an inlined function's tables go by Bind too, and `pg_authid` by Execute. Neither gives a session what it could not have had by `RESET ROLE`. |
| Calls | A subquery that is denied is never given to a function. A masked column's casts and calls for each row raise no error and no notice. |
| System views | All 109 were searched for a marked value, while a superuser had it in tables, statistics, a setting, a cursor, a key's lock and a failed query, and after a SECURITY DEFINER function's EXECUTE had it in its text. |
| Dumps | A superuser's `pg_dump` runs none of her code, and hostile labels restore as labels. The restore runs her checks as whoever loads the rows, as any COPY does. |
| Renames | A superuser's rename of a column calls nothing in her views, and stores no hidden value in them. Views from an earlier build were not staged: `define_again` binds with no call made. |
| Labels | A partition's owner cannot change the table's distribution or templates by a label. |
| Advisory locks | Another session's cannot be freed, and one with a table's number does not lock the table. |

A fourth review found that [statistics tell what was deleted](statistics-tell-what-was-deleted-before-a-grant.md), that a caller could
[choose what a function's names mean](a-caller-chooses-what-the-names-in-a-function-mean.md), and that [a planted `length`](a-planted-length-replaces-the-built-in-for-a-char.md) ran as a superuser. These held:

| Subject | What held |
| --- | --- |
| Syntax | No function on the caller's path takes over `coalesce`, `trim`, `substring`, `extract`, `AT TIME ZONE`, `current_user`, a cast, or some 25 other forms. |
| Masks | A reader's cast is never tried on a masked branch, a deleted row or another partition's row. A function inlined in a view sees none of its columns or WITH queries. |
| Statistics | Not of uncommitted rows, a dropped or retyped column, a detached or sibling partition, or a SECURITY DEFINER function's temporary table. |
| SECURITY DEFINER | Its search path survives handlers and a cursor's `set_config`, and a temporary table does not pass `pg_temp` at its end. Its cursors and `lastval` are closed to the caller. |
| Sequences | Internal functions cannot be named. Computed names, defaults, `ADD COLUMN`, views and `RESTART IDENTITY` all need the right. |
| Roles | An open change of a role's password or settings gets `40001` once that role is a superuser. After `NOSUPERUSER`, an open session's `set_config` of `ledgerline.*` is refused. |
| Dumps | Hostile names of windows, WITH queries, arguments and `EXTRACT` fields are quoted, as are functions' settings. |

As in PostgreSQL, a function that a view calls looks up names by the reader's path, so a masking function must write `pg_catalog.left`. A role that may create on a
superuser's path can also plant a closer match than any built-in, such as `lower(varchar)`. After `EXCHANGE`, whoever could read the staging table reads the rows that came out.

A fifth review found that [an external table's error quoted a hidden column](an-external-tables-error-quotes-a-hidden-column.md). It ran no code with another role's rights. These held:

| Subject | What held |
| --- | --- |
| Settings | Of PostgreSQL 15's 359, an ordinary role can set five here that it cannot there: `lc_messages`, which can only be `C`, and four `jit_*`, which are ignored. `ALTER ROLE ... RESET ALL` keeps a superuser's setting. |
| EXPLAIN | No window's common key is printed from a subquery, a WITH, a write or `gp_stat_query_nodes`, nor after an UPDATE or a retyping that masks it. |
| Console | It shows and cancels no other role's query. A superuser's visit and scrape called none of 416 planted functions. |
| External tables | No file is reached by COPY in a function, `LIKE`, `ATTACH`, a view of her own, or altering an external table that she owns. |
| Error logs | The table's reader cannot read or empty its log. A planted log gets no rows, even after a rename, and a table of hers that takes the old name does not take the log. |
| Old snapshots | A right that came after a TRUNCATE, a dropped or retyped column, a REFRESH, or a replaced view or function gives `40001`, whether by grant, membership, ownership or schema. |
| Portals | One that was bound before `NOSUPERUSER` alters no role and sets no role or setting. A function's query is checked anew when the caller runs it after a SECURITY DEFINER function has. Her portal or cursor, fetched by a superuser's SECURITY DEFINER function, runs as her, and a REFRESH cannot fetch his. |

PostgreSQL 15 was seen to reveal these too: rows that were deleted before a grant, to a snapshot older than both; an added column's first default, in `attmissingval`; and `pg_authid`, to a portal bound before `NOSUPERUSER`.

A sixth review came after [the search path could put a function before a built-in one](search-path-cannot-put-a-function-before-a-built-in.md). It ran no code with another role's rights,
and saw no value that PostgreSQL 15 would hide. These held:

| Subject | What held |
| --- | --- |
| A hostile path | With a copy of some 490 built-in functions before `pg_catalog`: every system view, syntax, `pg_catalog.f`, and stored views, checks and defaults, also through `LIKE`, `ATTACH`, renames, retyping, REFRESH and a dump. |
| Denied and masked values | None reached a notice, an error, a sequence, a setting or an advisory lock, in 1,148 combinations of a source, a call and a statement. |
| Maintenance | None of 59 statements of a superuser's on her tables, views and functions ran her code as him, or left her search path behind. |
| Her SECURITY DEFINER function | Called by a superuser, it could not use his role, prepared statements, temporary tables or sequences. |
| Operators' functions | `gp_retire_host` and its kin, signals and hidden system views go by her role in a function, a cursor, a REFRESH and a validation that a superuser runs. |
| External tables | Bad quotes, encodings, line ends and Parquet files quote no value through a view, nor does a cursor or a REFRESH in a SECURITY DEFINER function. As in PostgreSQL, a COPY in one does. |
