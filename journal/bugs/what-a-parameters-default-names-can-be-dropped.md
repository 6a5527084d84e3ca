# What a parameters default names can be dropped

**How it showed.** What a parameter's default names could be dropped.

**Cause.** Only relations were looked at for dependents.

**Fix.** `catalog/removal.rs` follows functions' defaults too, and the checks and defaults of partitions.

**Tests.** `crates/cli/tests/sql/scripts/regressions/what-a-parameters-default-names-can-be-dropped.sql`, and `of_two_changes_that_break_each_other_the_second_to_commit_fails`.

**Cost.** None.
