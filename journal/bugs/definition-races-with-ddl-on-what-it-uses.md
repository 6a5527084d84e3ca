# Definition races with ddl on what it uses

**How it showed.** A view or a default committed beside the DROP or ALTER that broke it.

**Cause.** At commit, only the existence of a view's relations was checked again.

**Fix.** Just before it commits, a transaction checks against the latest catalog what its definitions took for granted, and that it breaks no definition that has committed meanwhile (`catalog/premises.rs`). Locks that only commits take keep that true until it has committed.

**Tests.** `crates/cli/tests/bugs/definitions/definition-races-with-ddl-on-what-it-uses.py`, and `of_two_changes_that_break_each_other_the_second_to_commit_fails`.

**Cost.** A commit that changes the catalog takes up to two more snapshots, and a lock for each object that it uses, drops or alters. It may fail with 40001 or 2BP01. No format changes.

The check is not made as the log is applied, since an older log would then replay differently, and two builds would disagree during an upgrade. So a session on an older build is not checked. Nine sessions of random DDL on three coordinators left, in each of 14 rounds, a catalog that could be read, dumped, dropped and restored.

`bench/robustness/racing_ddl.py` repeats that with transactions that are made to overlap. 40 rounds of 48 races each found nothing, where 220bd883 fails 2 rounds of 10.
Its first three versions found nothing on 220bd883 either, because drops emptied the catalog and statements seldom met.
