# `verify` took pruning for damage

**How it showed.** It named as missing the objects that were pruned while it read. An independent test of backup and restore found it.

**Cause.** It read the floor once.

**Fix.** If the floor has passed the first damaged record, it starts again. `show` does likewise.

**Test.** The reproduction. **Cost.** None.
