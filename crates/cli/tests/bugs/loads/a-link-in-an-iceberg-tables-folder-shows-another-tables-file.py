"""Whoever writes an Iceberg table in the load folder makes `data/more` a link to another table's folder, and names a file through it. The table must not show that file's rows.

Promise: docs/external-data.md: "Metadata may name only files in the table's own folder. Any other gives 42501."
Control: the same file, named by its real path, gives 42501.
"""

import tempfile
from pathlib import Path

import rig  # First, so that a missing package is not taken for the bug.
import _iceberg
import pyarrow as pa

ROWS = _iceberg.with_ids(pa.table({"id": [666]}), [1])


def read(table):
    db.execute(f"CREATE EXTERNAL TABLE {table} (id bigint) LOCATION ('{table}') FORMAT 'iceberg'")
    return rig.attempt(db, f"TABLE {table}")


with tempfile.TemporaryDirectory() as folder, rig.Cluster("--load-folder", folder, hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    _iceberg.write(f"{folder}/direct", [("id", "long")], [{"rows": ROWS, "names": [f"{folder}/payroll/a.parquet"]}])
    if (control := read("direct")) != "42501":
        rig.undecided(f"by its real path the file gave {control}")
    _iceberg.write(f"{folder}/linked", [("id", "long")], [{"rows": ROWS, "names": ["more/a.parquet"]}])
    more = Path(folder, "linked/data/more")
    (more / "a.parquet").unlink()
    more.rmdir()
    more.symlink_to("../../payroll")
    seen = read("linked")
    db.execute("CREATE EXTERNAL TABLE allowed (id bigint) LOCATION ('linked', 'payroll') FORMAT 'iceberg'")
    Path(folder, "alias").symlink_to("own")
    _iceberg.write(f"{folder}/own", [("id", "long")], [{"rows": ROWS}])
    allowed = [rig.attempt(db, "TABLE allowed"), read("alias")]
    rig.verdict(seen != "42501" or allowed != [[(666,)]] * 2, f"through a link the file gave {seen}, and the tables that may read theirs gave {allowed}")
