# A COMMIT that failed had dropped a named snapshot

**Found by.** An independent test of faults.

**Seen.** The old snapshot was gone, and there was no new one.

**Cause.** Each request was logged by itself.

**Fix.** The leader writes the page, tries the changes on a copy of the state, and logs them as one entry. Below cluster version 5 they go one by one, with those that destroy last.

**Test.** The reproduction, and `cluster/undo/gate.rs`.

**Cost.** A request that fails after it was repeated gives 08007.
