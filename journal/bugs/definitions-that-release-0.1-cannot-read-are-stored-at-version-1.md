# Definitions that release 0.1 cannot read are stored at version 1

**How it showed.** At cluster version 1, a view could use names that release 0.1 cannot read.

**Cause.** Only scalar functions and types asked for the version.

**Fix.** A definition that has a later aggregate, catalog or catalog function is refused with 55000 (`stored/first_release.rs`).

**Tests.** `crates/cli/tests/bugs/upgrades/definitions-that-release-0.1-cannot-read-are-stored-at-version-1.py`.

**Cost.** Such definitions wait for `raise-version`. Queries do not.
