# A host whose disk was full was never retired

**Seen.** An independent test of the operator's tools found it. `retire` never ended for a running host that had lost its roles to a full disk.

**Cause.** A move waits while its source is filling another copy, and every copy that answered without a role was taken for one that is being filled.

**Fix.** A copy without a role does not count if its host is drained, retiring or degraded, if its disk fails, or if it keeps dying. That holds for the moves of `rebalance` too.

**Test.** The reproduction of the same name.

**Cost.** A host may feed a move while such a copy fetches from it as well.
