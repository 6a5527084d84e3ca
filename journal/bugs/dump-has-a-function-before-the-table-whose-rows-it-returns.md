# Dump has a function before the table whose rows it returns

**How it showed.** A function was restored before the table whose rows it returns.

**Cause.** `pg_depend` had no rows for functions.

**Fix.** It has one for the row type's relation, and for whatever a default names.

**Tests.** `crates/cli/tests/bugs/definitions/dump-has-a-function-before-the-table-whose-rows-it-returns.py`, and `each_form_of_dump_restores_the_definitions_that_postgresql_has_no_words_for`.

**Cost.** None.
