"""With PARQUET_VERSION V2, DuckDB writes the differences between 32-bit integers in 33 bits if neighbours are over 2^31 apart.
The load fails with 22P04. pyarrow cannot read such a file either.
Cause: the Parquet library's decoder of DELTA_BINARY_PACKED takes only differences that wrap at 32 bits.
"""

import base64
import tempfile
from pathlib import Path

import rig

VALUES = [2_000_000_000, -2_000_000_000, 5, 7]
# Those values as the integer column `id`, written by DuckDB 2.0.1.
FILE = """
UEFSMRUAFfgQFbIBLBUIFQoVBhUGAAC8CFQCAAAACAGAEAgEgNCs8w7/n9nmHSEAGQEgCnhBywqgrLkDGRP+AQD+AQD+AQD+AQD+AQD+AQD+AQD+AQD+AQD+AQD+AQD+AQD+AQD+AQD+
AQD+AQAVARUEGSw1ABgNZHVja2RiX3NjaGVtYRUCABUCJQIYAmlkJSIAFggZHBkcJgAcFQIZFQoZGAJpZBUCFggWnhEW2AEmCDwYBACUNXcYBABsyogWACgEAJQ1dxgEAGzKiBERABkc
FQAVChUCAAAAFp4RFggmCBbYAQAoKER1Y2tEQiB2ZXJzaW9uIHYyLjAuMSAoYnVpbGQgOGQ3ODExNGU5MCkZHBwAAACmAAAAUEFSMQ==
"""

with tempfile.TemporaryDirectory() as folder, rig.Cluster("--load-folder", folder, hosts=3, segments_per_host=1) as cluster:
    Path(folder, "ids").write_bytes(base64.b64decode(FILE))
    db = cluster.connect()
    db.execute("CREATE TABLE t (id int)")
    tag = rig.attempt(db, "COPY t FROM 'ids' (FORMAT parquet)")
    stored = [id for (id,) in rig.attempt(db, "SELECT id FROM t ORDER BY id")]
    rig.verdict(stored != sorted(VALUES), f"the load gave {tag}, and stored {stored}")
