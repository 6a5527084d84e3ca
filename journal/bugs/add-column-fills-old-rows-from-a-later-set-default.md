# Add column fills old rows from a later set default

**How it showed.** Old rows got the second default of `ADD COLUMN ... DEFAULT volatile, ALTER ... SET DEFAULT`.

**Cause.** The rewrite bound the default after all of the actions.

**Fix.** It uses the default that was bound when the column was added.

**Tests.** `crates/cli/tests/sql/scripts/regressions/add-column-fills-old-rows-from-a-later-set-default.sql`, and the script `references_by_identity.sql`.

**Cost.** None.
