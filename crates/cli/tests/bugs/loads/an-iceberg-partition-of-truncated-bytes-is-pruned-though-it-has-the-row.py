"""An Iceberg table is partitioned by `truncate(1, digest)`, where `digest` is binary. A look-up by `=` finds nothing for one value in 256, and `>` and `>=` lose rows too.
The table that Spark 3.5 writes with Iceberg 1.10 gives the same.
"""

import hashlib
import tempfile

import rig  # First, so that a missing package is not taken for the bug.
import _iceberg
import pyarrow as pa

DIGESTS = [digest for number in range(20000) if (digest := hashlib.md5(b"%d" % number).digest())[0] < 8]
# Those whose second byte is the highest, and some others.
SOUGHT = [digest for at, digest in enumerate(DIGESTS) if digest[1] == 0xFF or at % 20 == 0]

with tempfile.TemporaryDirectory() as folder, rig.Cluster("--load-folder", folder, hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    by_prefix = {prefix: [it for it in DIGESTS if it[:1] == prefix] for prefix in {it[:1] for it in DIGESTS}}
    files = [{"rows": _iceberg.with_ids(pa.table({"digest": digests}), [1]), "partition": [prefix]} for prefix, digests in by_prefix.items()]
    _iceberg.write(f"{folder}/scans", [("digest", "binary")], files, [(1, "truncate[1]", "bytes")])
    db.execute("CREATE EXTERNAL TABLE scans (digest bytea) LOCATION ('scans') FORMAT 'iceberg'")

    def missed():
        return [it.hex() for it in SOUGHT if rig.attempt(db, rf"SELECT count(*) FROM {source} WHERE digest = '\x{it.hex()}'") != [(1,)]]

    db.execute("CREATE TABLE copied AS TABLE scans")
    source = "copied"
    if lost := missed():
        rig.undecided(f"a copy of the whole table lacks {lost}")
    source = "scans"
    lost = missed()
    rig.verdict(lost, f"of {len(SOUGHT)} digests that the table has, look-ups missed {lost}")
