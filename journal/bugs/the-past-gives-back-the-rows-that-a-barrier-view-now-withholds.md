# The past gave back rows that a barrier view now withholds

**Found by.** An independent test.

**Seen.** After an entitlement was deleted, its rows still showed through the view at an earlier moment.

**Cause.** The view read the entitlements of that moment too.

**Fix.** A barrier view, a view that depends on who asks, and a SECURITY DEFINER function are refused if they read more than one table, unless the role may read those itself.

**Test.** The reproduction, and `cluster/undo/gate.rs`.

**Cost.** Such a view is refused even if its join is harmless.
