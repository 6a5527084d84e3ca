"""An export writes `name`, `oid` and `"char"` to Parquet as strings, and a load of that file into the same types fails with 42804.
Cause: `check` (crates/copy/src/parquet/convert.rs) does not let a string go into them.
"""

import tempfile

import rig

with tempfile.TemporaryDirectory() as folder, rig.Cluster("--load-folder", folder, hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute('CREATE TABLE t (id int, n name, o oid, c "char", ns name[], os oid[], cs "char"[]); CREATE TABLE back (LIKE t)')
    db.execute(r"""INSERT INTO t VALUES (1, repeat('n', 63), 4294967295, '\', '{a,NULL}', '{0,7}', '{r}'), (2, '', 0, '', '{}', NULL, NULL)""")
    db.execute("INSERT INTO t VALUES (3)")
    db.execute("COPY t TO 'all' (FORMAT parquet)")
    db.execute("COPY (SELECT repeat('n', 64) AS n, 'ab' AS c, '4294967296' AS o) TO 'long' (FORMAT parquet)")
    tag = rig.attempt(db, "COPY back FROM 'all' (FORMAT parquet)")
    is_same = rig.attempt(db, "TABLE t ORDER BY id") == rig.attempt(db, "TABLE back ORDER BY id")
    too_long = [rig.attempt(db, f"COPY back ({column}) FROM 'long' (FORMAT parquet)") for column in "nco"]
    rig.verdict(not is_same or too_long != ["22003"] * 3, f"the load gave {tag}, and those of values that do not fit gave {too_long}")
