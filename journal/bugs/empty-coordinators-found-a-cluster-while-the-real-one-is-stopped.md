# A second founding went on taking writes beside the real cluster

**How it showed.** Empty machines under the names of retired hosts founded a cluster while the real one was stopped. It acknowledged writes at the first DSN for good. A review of the fix for the first rack suspected it.

**Cause.** Once they had copies, they ignored all that the real cluster told them.

**Fix.** A leader calls the coordinator's port of each retired host once a second. A leader there whose layout is still the file's refuses every statement from then on. [The design](../finding-the-cluster.md) says what remains.

**Test.** The reproduction. **Cost.** One dial a second for each retired host, and one new call, which an earlier build refuses without harm.
