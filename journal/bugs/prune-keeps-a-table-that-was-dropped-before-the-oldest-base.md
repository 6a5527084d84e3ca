# Pruning kept a table that was dropped before the oldest base

**How it showed.** Its room was not freed, though no moment had it. An independent test of backup and restore found it.

**Cause.** A base listed every storage on a segment, and the archive's own hold kept the dropped ones there.

**Fix.** It lists only those of its snapshot's tables, and of an unfinished restore.

**Test.** The reproduction. **Cost.** None.
