"""A manifest list that is cut between two blocks must give 22P04, and metadata must reach no file outside the folders that the external table names.

Promise: docs/external-data.md, "Iceberg".
"""

import json
import tempfile
from pathlib import Path

import rig  # First, so that a missing package is not taken for the bug.
import _iceberg
import pyarrow as pa

wrong = []


def rows(*ids, **more):
    return {"rows": _iceberg.with_ids(pa.table({"id": list(ids)}), [1]), **more}


def expect(locations, wanted):
    db.execute(f"CREATE EXTERNAL TABLE t (id bigint) LOCATION ({locations}) FORMAT 'iceberg'")
    if (seen := rig.attempt(db, "SELECT id FROM t ORDER BY 1")) != wanted:
        wrong.append(f"{locations} gave {seen}, and not {wanted}")
    db.execute("DROP EXTERNAL TABLE t")


def write(table, files, summary):
    _iceberg.write(f"{folder}/{table}", [("id", "long")], files)
    path = Path(folder, table, "metadata/v1.metadata.json")
    metadata = json.loads(path.read_text())
    metadata["snapshots"][0]["summary"] |= summary
    path.write_text(json.dumps(metadata))


with tempfile.TemporaryDirectory() as folder, rig.Cluster("--load-folder", folder, hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    totals = {"total-data-files": "2", "total-delete-files": "1"}
    files = [rows(1), rows(2), rows(1, equality_ids=[1])]
    for count, wanted in (3, [(2,)]), (2, "22P04"), (1, "22P04"):
        write(f"first{count}", files[:count], totals)
        expect(f"'first{count}'", wanted)

    # The second file lies in a folder whose name only begins as the table's does.
    Path(folder, "pay-secret").mkdir()
    write("pay", [rows(1), rows(2, names=[f"{folder}/pay-secret/a.parquet"])], {})
    expect("'pay'", "42501")
    expect("'pay/metadata/v1.metadata.json'", "42501")
    expect("'pay', 'first3'", "42501")
    expect("'pay', 'pay-secret/'", [(1,), (2,)])
    write("climbing", [rows(1, names=["../../pay-secret/b.parquet"])], {})
    expect("'climbing'", "42501")
rig.verdict(bool(wrong), "\n".join(wrong) or "each table gave its rows or was refused")
