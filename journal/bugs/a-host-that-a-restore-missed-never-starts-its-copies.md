# A host that a restore had missed never started its copies

- **Found by** a review of the fix for finding the cluster, before it was released.
- **How it showed.** It stayed idle after its copies were moved away, and nothing said why.
- **Cause.** As for [starting afresh](a-cluster-whose-layout-has-changed-cannot-start-afresh.md).
- **Fix.** The same.
- **Tests.** The reproduction of this name.
- **Cost.** None besides.
