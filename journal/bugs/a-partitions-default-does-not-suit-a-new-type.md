# A partition's default does not suit a new type

**How it showed.** ALTER TYPE succeeded, and inserts into one partition then failed with 42804.

**Cause.** Only the table's default was checked against the new type.

**Fix.** The partitions' own defaults are checked too.

**Tests.** The script `columns_of_partitions.sql`.

**Cost.** None.
