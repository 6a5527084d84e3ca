"""`pg_dump` succeeds, but its dump restores none of a table's rows if one of them has over 15 MB of `bytea`, or over 30 MB of text.

Promise: docs/greenplum.md: "`pg_dump` and `pg_restore` work, in every format".
Cause: a line travels to a segment as text, in one batch of at most 32 MiB (crates/copy/src/splitter.rs), and parsing it there takes three times its length.
Control: with CONTROL=1 the row has two such values and not three, and every row is restored.
"""

import os

from _dump import compare

PHOTO = "decode(repeat('ab', 6000000), 'hex')"

compare(
    f"""CREATE TABLE delivery (id int, front bytea, back bytea, side bytea);
    INSERT INTO delivery SELECT generate_series(1, 1000);
    INSERT INTO delivery VALUES (0, {PHOTO});
    UPDATE delivery SET back = front WHERE id = 0;
    UPDATE delivery SET side = {"NULL" if "CONTROL" in os.environ else "front"} WHERE id = 0""",
    "SELECT count(*), sum(length(front)), sum(length(back)), sum(length(side)) FROM delivery",
)
