# One new column blocked a table's restore

**Found by.** An independent test.

**Seen.** `restore --table` said that the cluster lacked the table that a policy reads.

**Cause.** All its columns had to be the same.

**Fix.** Only those that are used count. From the cluster's own archive, an object that lives on is found by its id, as for UNDROP.

**Test.** The reproduction.

**Cost.** None.
