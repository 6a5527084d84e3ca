# Definitions that release 0.1 cannot read are stored at version 1

**How it showed.** At cluster version 1, a view could use names that release 0.1 cannot read.

**Cause.** Only scalar functions and types asked for the version.

**Fix.** A definition that has a later aggregate, catalog or catalog function is refused with 55000 (`stored/first_release.rs`).

**Tests.** None now. The fix and its reproduction were deleted when [version 1 ceased to be served](../one-served-version.md).

**Cost.** Such definitions wait for `raise-version`. Queries do not.
