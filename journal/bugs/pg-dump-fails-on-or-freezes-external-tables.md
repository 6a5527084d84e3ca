# Pg dump fails on or freezes external tables

**How it showed.** `pg_dump` failed on a writable external table, froze a readable one, and lost a materialized view's distribution.

**Cause.** External tables had `relkind` r, and materialized views no label.

**Fix.** As in Greenplum 7, an external table is a foreign table, whose options hold its clauses. Restoring turns that CREATE FOREIGN TABLE back. A materialized view has a label as a table does.

**Tests.** `crates/cli/tests/bugs/definitions/pg-dump-fails-on-or-freezes-external-tables.py`, and `each_form_of_dump_restores_the_definitions_that_postgresql_has_no_words_for`.

**Cost.** `relkind` is f, so `\dt` lists external tables no longer, and `\d` does. `pg_extension` and two foreign catalogs have one row while there is an external table.
