# Alter table drops what it has just added

**How it showed.** A check or a default that an ALTER TABLE added was gone afterwards.

**Cause.** The actions were carried out as written.

**Fix.** They are carried out in PostgreSQL's passes, drops first.

**Tests.** `crates/cli/tests/sql/scripts/regressions/alter-table-drops-what-it-has-just-added.sql`, and the script `references_by_identity.sql`.

**Cost.** None.
