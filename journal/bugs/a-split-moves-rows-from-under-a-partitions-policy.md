# A split moved rows from under a partition's policy

- **Found by** an independent test of the core.
- **How it showed.** After SPLIT PARTITION, a role with SELECT by default privileges read eight hidden rows in the new half.
- **Cause.** The new partition got its source's grants, but not the row security that limited them.
- **Fix.** The new half gets a copy of the partition's row security. An added partition does not get its table's policies, so if those are
  enabled it gets no default privileges either.
- **Tests.** The reproduction of this name, and `a-new-partition-shows-no-more-than-its-source.py`.
- **Cost.** Whoever reads an added partition of such a table by its own name needs a GRANT. Partitions that were split earlier stay as they are.
