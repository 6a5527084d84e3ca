"""A file that bzip2, xz or zip has compressed is read as text. A small one passes for a header, so its load succeeds with no rows and no error.
Under a reject limit, thousands of its rows count as a few bad lines. Greenplum's gpfdist reads bzip2, so its tables name such files.
Cause: OpenFile::uncompressed (crates/copy/src/source.rs) takes whatever is not gzip or zstd for text.
"""

import bz2
import io
import lzma
import tempfile
import zipfile
from pathlib import Path

import rig  # First, so that a missing package is not taken for the bug.
import pyarrow as pa


def zipped(text):
    with zipfile.ZipFile(archive := io.BytesIO(), "w", zipfile.ZIP_DEFLATED) as members:
        members.writestr(zipfile.ZipInfo("rows.csv"), text, zipfile.ZIP_DEFLATED)
    return archive.getvalue()


COMPRESSORS = {"bz2": bz2.compress, "xz": lzma.compress, "zip": zipped, "lz4": lambda text: pa.compress(text, "lz4", asbytes=True)}

with tempfile.TemporaryDirectory() as folder, rig.Cluster("--load-folder", folder, hosts=3, segments_per_host=1) as cluster:
    db, wrong = cluster.connect(), 0
    db.execute("CREATE TABLE t (id text, note text)")
    for extension, compress in COMPRESSORS.items():
        Path(folder, extension).write_bytes(compress(b"id,note\n" + b"1,a\n" * 5000))
        db.execute(f"CREATE EXTERNAL TABLE e_{extension} (LIKE t) LOCATION ('{extension}') FORMAT 'csv' SEGMENT REJECT LIMIT 100")
        outcomes = [rig.attempt(db, f"COPY t FROM '{extension}' CSV HEADER"), rig.attempt(db, f"SELECT count(*) FROM e_{extension}")]
        print(f"{extension}: {outcomes}")
        wrong += outcomes != ["0A000"] * 2
    Path(folder, "plain").write_text("BZh9,PK\n")
    plain = rig.attempt(db, "COPY t FROM 'plain' CSV")
    rig.verdict(wrong or plain != "COPY 1", f"{wrong} of {len(COMPRESSORS)} files were read as text, and text that begins alike gave {plain}")
