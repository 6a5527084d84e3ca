"""`pg_dump` prints a replicated table's row of 28 MB, but segments of 256 MiB refuse to load it, with 53200.

Promise: docs/greenplum.md: "`pg_dump` and `pg_restore` work, in every format".
Cause: the segment that broadcasts the row also stores it, and so counts six or seven copies of it.
Control: with CONTROL=1 the row has 14 MB, and is restored.
"""

import os

from _dump import compare

compare(
    f"""CREATE TABLE form (front bytea, back bytea) DISTRIBUTED REPLICATED;
    INSERT INTO form VALUES (convert_to(repeat('a', 14000000), 'UTF8'));
    UPDATE form SET back = {"NULL" if "CONTROL" in os.environ else "front"}""",
    "SELECT count(*), sum(length(front)), sum(length(back)) FROM form",
)
