# `tableoid` was unknown in RETURNING and in plain tables

- **Seen:** `INSERT ... RETURNING tableoid::regclass` gave 42703, as did `SELECT tableoid` of a table without partitions.
- **Cause:** Only the scan of a partitioned table had the column.
- **Fix:** Every scan has it. RETURNING computes it from the row's partition key, if it is used.
- **Test:** `table_oids.sql`.
- **Cost:** In RETURNING, a test of bounds for each partition.
