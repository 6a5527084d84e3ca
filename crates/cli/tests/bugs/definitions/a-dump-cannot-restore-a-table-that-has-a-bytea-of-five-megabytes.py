"""`pg_dump` succeeds, but its dump restores none of a table's rows if one of them has a `bytea` of 5 MB, or a text of 9 MB.

INSERT, UPDATE and queries all take such a value. The dump's line for it is over 8 MiB, so the COPY of the whole table fails with 54000.

Promise: docs/greenplum.md: "`pg_dump` and `pg_restore` work, in every format".
Cause: crates/copy/src/splitter.rs, MAX_ROW_BYTES: COPY FROM takes shorter rows than a table stores and COPY TO writes.
Control: with CONTROL=1 the value has 4 MB, and every row is restored.
"""

import os

from _dump import compare

MEGABYTES = 4 if "CONTROL" in os.environ else 5

compare(
    f"""CREATE TABLE delivery (id int, photo bytea);
    INSERT INTO delivery SELECT generate_series(1, 1000);
    INSERT INTO delivery VALUES (0, decode(repeat('ab', {MEGABYTES} * 1000000), 'hex'))""",
    "SELECT count(*), sum(length(photo)) FROM delivery",
)
