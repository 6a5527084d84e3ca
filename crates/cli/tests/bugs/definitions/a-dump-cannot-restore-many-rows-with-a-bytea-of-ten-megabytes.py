"""`pg_dump` succeeds, but an idle cluster restores none of a table's rows if some twenty of them have 10 MB of `bytea` each. COPY fails with 53200.

Promise: docs/greenplum.md: "`pg_dump` and `pg_restore` work, in every format"; docs/compatibility.md: "a row of COPY data may take 31 MiB from a client".
Cause: probably that later pieces of the stream queue on a segment while it parses one, which takes three times its length.
Control: with CONTROL=1 there is one such row, and it is restored.
"""

import os

from _dump import compare

ROWS = 1 if "CONTROL" in os.environ else 18
INSERTS = "".join(f"INSERT INTO delivery SELECT {row}, photo FROM delivery WHERE id = 0;" for row in range(1, ROWS))

compare(
    f"CREATE TABLE delivery (id int, photo bytea); INSERT INTO delivery VALUES (0, convert_to(repeat('a', 10000000), 'UTF8')); {INSERTS}",
    "SELECT count(*), sum(length(photo)) FROM delivery",
)
