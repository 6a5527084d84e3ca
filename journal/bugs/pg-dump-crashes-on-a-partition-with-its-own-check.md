# Pg dump crashes on a partition with its own check

**How it showed.** `pg_dump` died of a segmentation fault.

**Cause.** `relchecks` counted a partition's checks, and `pg_constraint` did not list them.

**Fix.** They are listed. A partition also takes `ADD CHECK ... NOT VALID`, which a dump may have.

**Tests.** `crates/cli/tests/bugs/definitions/pg-dump-crashes-on-a-partition-with-its-own-check.py`, and `each_form_of_dump_restores_the_definitions_that_postgresql_has_no_words_for`.

**Cost.** None.
