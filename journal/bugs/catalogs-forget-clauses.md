# Catalogs forget clauses

**How it showed.** `connoinherit` and the persistence of an unlogged table's sequence were wrong.

**Cause.** Neither was kept.

**Fix.** A check keeps NO INHERIT, and a sequence shows the persistence of the table that owns it.

**Tests.** `crates/cli/tests/sql/scripts/regressions/catalogs-forget-clauses.sql`, and `each_form_of_dump_restores_the_definitions_that_postgresql_has_no_words_for`.

**Cost.** Format: the field `CheckConstraint.is_uninherited`, since version 3. Below that version it is left unset.
