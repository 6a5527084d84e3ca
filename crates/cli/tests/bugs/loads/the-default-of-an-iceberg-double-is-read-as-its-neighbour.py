"""A column of type `double` is added to an Iceberg table of version 3, with a default of 16 or 17 digits. The older rows get the neighbouring double for about one such default in six,
so `WHERE rate = 23.308445025757262` finds the newer rows and not the older. Defaults with few digits are right.
"""

import json
import tempfile
from pathlib import Path

import rig  # First, so that a missing package is not taken for the bug.
import _iceberg
import pyarrow as pa

DEFAULTS = [0.25, 23.308445025757262, 94527.06955539223, 1898.4972911602638]

with tempfile.TemporaryDirectory() as folder, rig.Cluster("--load-folder", folder, hosts=3, segments_per_host=1) as cluster:
    _iceberg.write(f"{folder}/rates", [("id", "long")], [{"rows": _iceberg.with_ids(pa.table({"id": [1]}), [1])}])
    path = Path(folder, "rates/metadata/v1.metadata.json")
    metadata = json.loads(path.read_text()) | {"format-version": 3, "next-row-id": 0}
    for at, default in enumerate(DEFAULTS):
        metadata["schemas"][0]["fields"].append({"id": 2 + at, "name": f"rate{at}", "required": False, "type": "double", "initial-default": default, "write-default": default})
    path.write_text(json.dumps(metadata))
    db = cluster.connect()
    columns = ", ".join(f"rate{at} float8" for at in range(len(DEFAULTS)))
    db.execute(f"CREATE EXTERNAL TABLE rates ({columns}) LOCATION ('rates') FORMAT 'iceberg'")
    seen = db.execute("TABLE rates").fetchone()
    if seen[0] != DEFAULTS[0]:
        rig.undecided(f"the short default gave {seen[0]}")
    wrong = {default: got for default, got in zip(DEFAULTS, seen) if got != default}
    rig.verdict(wrong, f"these defaults were read as other numbers: {wrong}")
