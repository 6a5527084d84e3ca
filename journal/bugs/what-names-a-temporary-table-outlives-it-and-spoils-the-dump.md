# What names a temporary table outlives it and spoils the dump

**How it showed.** Functions and defaults outlived the temporary objects that they named.

**Cause.** The end of a session followed only views and owned sequences.

**Fix.** It drops by the same function as DROP ... CASCADE (`catalog/removal.rs`).

**Tests.** `crates/cli/tests/sql/scripts/regressions/what-names-a-temporary-table-outlives-it-and-spoils-the-dump.sql`.

**Cost.** None.
