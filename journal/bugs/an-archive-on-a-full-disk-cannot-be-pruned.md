# An archive on a full disk could not be pruned

**How it showed.** `archive prune` failed for want of room. An independent test of the operator's commands found it.

**Cause.** It first writes an empty floor, whose folder took a block the first time.

**Fix.** That folder is made before each record, so an existing archive gets it too. Deleting before the floor is raised would let a restore begin on files that are going. A disk without a free inode still needs one freed by hand.

**Test.** The reproduction. **Cost.** None.
