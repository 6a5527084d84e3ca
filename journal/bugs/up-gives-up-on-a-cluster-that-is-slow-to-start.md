# `up` gave up on a cluster that was slow to start

**How it showed.** On a machine at a load of 500, `a_catalog_that_is_full_of_wide_tables_with_daily_partitions_outlasts_a_restart` failed: 12 s after starting all three hosts, `up`
said that the coordinators were waiting for them, and suggested `declare-lost`. They answered a moment later.

**Cause.** `up` allows an error ten seconds, but counted them from before it had asked. The leader took 11 s to load its catalog and answer, so the first error was already too old.

**Fix.** The seconds count from the first sight of the error. It costs nothing.

**Test.** `an_error_in_a_status_that_was_slow_to_come_still_gets_its_patience`, in `cli/src/up.rs`.
