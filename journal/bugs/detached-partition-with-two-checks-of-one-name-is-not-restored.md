# A detached partition with two checks of one name was not restored

- **Seen:** By an independent review. Unlike in PostgreSQL, a partition's own check may have the name of one of its table's. After DETACH or EXCHANGE the table had two of that name, so its CREATE TABLE in a dump failed, and its rows were not restored.
- **Cause:** The inherited checks were copied without a look at their names.
- **Fix:** The partition's own check is given a free name, such as `first_check`. Refusing the clash, as PostgreSQL does, would have left the partitions that have one already. A table that was detached earlier keeps both until one is renamed.
- **Test:** `lost/detached-partition-with-two-checks-of-one-name-is-not-restored.py`.
- **Cost:** None.
