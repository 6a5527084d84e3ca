# Any role puts every leader in a crash loop by a cycle of temporary views

**How it showed.** Two sessions committed a cycle of temporary views, and each leader overflowed its stack as it dropped them.

**Cause.** A cycle was looked for only in the statement's own catalog, and the drop recursed.

**Fix.** Commits that redefine a view look for a cycle, one at a time. One function, which does not recurse, works out every drop (`catalog/removal.rs`). It takes the queries from views that are in a cycle, and then drops them, so a cluster that holds one comes back.

**Tests.** `crates/cli/tests/bugs/definitions/any-role-puts-every-leader-in-a-crash-loop-by-a-cycle-of-temporary-views.py`, and `of_two_changes_that_break_each_other_the_second_to_commit_fails` and `a_cycle_of_views_can_be_dropped`.

**Cost.** A commit that changes the catalog takes up to two more snapshots, and a lock for each object that it uses, drops or alters. It may fail with 40001 or 2BP01. No format changes.

The check is not made as the log is applied, since an older log would then replay differently, and two builds would disagree during an upgrade. So a session on an older build is not checked.
