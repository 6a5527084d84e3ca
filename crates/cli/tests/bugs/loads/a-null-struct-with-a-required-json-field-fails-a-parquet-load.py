"""A sound Parquet file fails with 22P02 if a struct is NULL in some row, and has a JSON field that is required. A reject limit drops those rows.

Promise: Parquet values arrive exactly, and a reject limit drops only rows at fault.
Cause: `Values::new` (copy/src/parquet/nested.rs) converts a field without its struct's nulls, so it parses the empty string that fills the gap.
Control: the same field is optional.
"""

import tempfile

import pyarrow as pa
import pyarrow.parquet as pq
import rig

with tempfile.TemporaryDirectory() as folder, rig.Cluster("--load-folder", folder, hosts=3, segments_per_host=1) as cluster:
    db, loads = cluster.connect(), {}
    db.execute("CREATE TABLE scan (id int, extra jsonb)")
    for name in ("optional", "required"):
        field = pa.field("payload", pa.json_(), nullable=name == "optional")
        extra = pa.StructArray.from_arrays([pa.array(['{"kg": 1}', "{}"], pa.json_())], fields=[field], mask=pa.array([False, True]))
        pq.write_table(pa.table({"id": [1, 2], "extra": extra}), f"{folder}/{name}")
        loads[name] = [rig.attempt(db, f"COPY scan FROM '{name}' (FORMAT parquet) {limit}") for limit in ("", "SEGMENT REJECT LIMIT 5")]
    if loads["optional"] != ["COPY 2"] * 2:
        rig.undecided("the control fails")
    rig.verdict(loads["required"] != loads["optional"], f"without and with a reject limit: {loads}")
