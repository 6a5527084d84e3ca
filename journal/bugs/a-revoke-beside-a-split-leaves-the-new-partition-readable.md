# A REVOKE beside a split left the new partition readable

- **Found by** an independent test of the core.
- **How it showed.** Both were confirmed, whichever was open first, and the role read ten old rows in the new partition.
- **Cause.** The new partition's grants came from its source's, and the REVOKE named the partitions that it found. Neither was checked at the commit.
- **Fix.** A new partition has the premise that its source's rights were not narrowed, and what narrows them that there is no new partition.
  Default privileges and new objects have the same pair. See [the design](../what-a-commit-saw.md).
- **Tests.** The reproduction of this name, and `a-commit-finds-what-it-drops-or-derives-rights-from-as-it-saw-it.py`.
- **Cost.** The second to commit gets 40001, even if it is a long split. Commits that add partitions to one table take turns. No format changes.
