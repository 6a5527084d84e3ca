# A REVOKE did not reach the past of a rebuilt table

**Found by.** An independent test.

**Seen.** A role with no grant left read yesterday's rows under the table's name.

**Cause.** A dropped table went by its last grants, which nothing can revoke.

**Fix.** `Drift::check_last_grant` counts them only if the relation that has the name today gives the same right. Without one, only PUBLIC's counts.

**Test.** The reproduction, and `cluster/undo/gate.rs`.

**Cost.** A grant to a role no longer opens the past of a table that is gone for good.
