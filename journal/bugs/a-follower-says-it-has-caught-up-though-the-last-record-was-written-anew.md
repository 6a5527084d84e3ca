# A follower missed a record that was written anew

**How it showed.** After the last record was deleted and replaced, `restore --follow` and `promote` succeeded without its commits. An independent test of the operator's commands found it.

**Cause.** A follower knew its place by the number of a record alone.

**Fix.** It also compares that record's commit and moment, and catches up from the latest base if they differ.

**Test.** The reproduction. **Cost.** One more read of the archive at each poll.
