# Dump forgets a subpartition template

**How it showed.** ADD PARTITION made no subpartitions after a restore.

**Cause.** No catalog showed a template.

**Fix.** A second security label has the SUBPARTITION BY clauses, and restoring carries it out.

**Tests.** `crates/cli/tests/bugs/definitions/dump-forgets-a-subpartition-template.py`, and `each_form_of_dump_restores_the_definitions_that_postgresql_has_no_words_for`.

**Cost.** None.
