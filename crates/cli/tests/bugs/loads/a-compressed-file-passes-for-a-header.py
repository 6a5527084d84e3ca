"""A compressed file that is cut inside its signature passes for a header, so its load succeeds with no rows. So does a small one that is
compressed twice, or by LZMA.
Cause: OpenFile::uncompressed (crates/copy/src/source.rs) looks only for whole signatures, and not in what it has decompressed.
"""

import bz2
import gzip
import lzma
import tempfile
from pathlib import Path

import rig  # First, so that a missing package is not taken for the bug.
import pyarrow as pa

TEXT = b"id\n" + b"1\n" * 5000
GZIP, ZSTD = gzip.compress(TEXT, mtime=0), pa.compress(TEXT, "zstd", asbytes=True)
# A file's name and bytes, and the outcome of its load.
CASES = [(f"{n}.gz", GZIP[:n], "22P04") for n in (1, 2, 3)] + [(f"{n}.zst", ZSTD[:n], "22P04") for n in (1, 2, 3)]
CASES += [("cut", ZSTD[:3], "22P04"), ("alone", lzma.compress(TEXT, lzma.FORMAT_ALONE), "0A000")]
CASES += [(name, gzip.compress(inner), "0A000") for name, inner in (("gz.gz", GZIP), ("zst.gz", ZSTD), ("bz2.gz", bz2.compress(TEXT)))]
CASES += [("bracket", b"(", "COPY 0"), ("empty.gz", b"", "COPY 0"), ("short.gz", gzip.compress(b"id\n1"), "COPY 1"), ("plain.zst", b"(\n1", "COPY 1")]
CASES += [("whole.gz", GZIP, "COPY 5000"), ("whole.zst", ZSTD, "COPY 5000")]
CASES += [(f"text{n}", start + b"\n1\n", "COPY 1") for n, start in enumerate([b"BZh", b"BZh91AY", b"PK", b"7z", b"]", b"\x1f"])]

with tempfile.TemporaryDirectory() as folder, rig.Cluster("--load-folder", folder, hosts=3, segments_per_host=1) as cluster:
    db, wrong = cluster.connect(), 0
    db.execute("CREATE TABLE t (id text)")
    for name, data, expected in CASES:
        Path(folder, name).write_bytes(data)
        for limit in "", "SEGMENT REJECT LIMIT 100":
            if (outcome := rig.attempt(db, f"COPY t FROM '{name}' CSV HEADER {limit}")) != expected:
                print(f"{name} {limit}: {outcome}")
                wrong += 1
    rig.verdict(wrong, f"{wrong} of {2 * len(CASES)} loads had the wrong outcome")
