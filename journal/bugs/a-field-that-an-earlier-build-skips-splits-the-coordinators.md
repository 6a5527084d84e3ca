# A field that an earlier build skips split the coordinators

**How it showed.** During a rolling upgrade from 220bd883, one coordinator could accept a commit that another refused, and their states then differed for good.

**Cause.** A `Replace` applies only while the relation is as its sender saw it, and the earlier build skipped the fields that it did not know.

**Fix, tests and cost.** Those fields [belong to version 3](catalogs-diverge-in-a-rolling-upgrade.md), so no build that would skip one ever meets it. The tests are named there.
