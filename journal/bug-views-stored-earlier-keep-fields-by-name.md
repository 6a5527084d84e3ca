# Views stored earlier keep fields by name

**How it showed.** By reading. A view that an earlier build stored has `(t).field` by name, and does not list the key that it groups by. So a rename can make it fail or read another column, and the key can be dropped from under it.

**Cause.** A stored definition is not bound again when a cluster is upgraded.

**Not fixed.** `CREATE OR REPLACE VIEW` with the same text mends such a view, if it comes before the rename.

**Tests.** None: this build cannot store such a view, and release 0.1's folder has none.
