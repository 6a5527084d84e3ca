"""A partitioned table has a unique index and a unique constraint on the same columns, and a partition has a comment on the constraint.
The restore fails with 0A000 at `ALTER TABLE ONLY sales_1 ADD CONSTRAINT`, so with `--single-transaction` nothing is restored.

Promise: docs/greenplum.md: "`pg_dump` and `pg_restore` work, in every format".
Cause: `inherited_keys` numbers the names (`_key`, `_key1`) in the order in which the table got its keys, and a restore made them in another.
`is_inherited_key` in crates/sql/src/define/partitions/keys.rs then knew no key of that name.
Control: the same table without the index.
"""

import _dump
import rig

TABLE = """CREATE TABLE sales (id int) PARTITION BY RANGE (id); CREATE TABLE sales_1 PARTITION OF sales DEFAULT; {index}
    ALTER TABLE sales ADD CONSTRAINT once UNIQUE (id); COMMENT ON CONSTRAINT {name} ON sales_1 IS 'checked'"""

with _dump.restored(TABLE.format(index="", name="sales_1_id_key")) as (_, _, errors):
    if errors:
        rig.undecided(f"the control gave {errors}")
_dump.compare(
    TABLE.format(index="CREATE UNIQUE INDEX ON sales (id);", name="sales_1_id_key1"), "SELECT description FROM pg_description WHERE description = 'checked'"
)
