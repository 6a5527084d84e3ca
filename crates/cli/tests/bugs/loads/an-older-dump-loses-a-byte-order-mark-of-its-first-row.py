"""A dump by release 0.3.0 or by PostgreSQL comes back with another value if a table's first value begins with U+FEFF. Loads of
0.3.0 stored just such values. Nothing is said, unless a key is then doubled, or missed by the rows that refer to it.

Promise: pg_dump and pg_restore round-trip (docs/greenplum.md). The changelog names no step for older dumps.
Cause: `Splitter::check_start` drops the mark from a client's stream too, and only this build's COPY TO escapes it.
Control: the same value in the second row.
"""

import subprocess

import psycopg
import rig

MARKED = "\ufeffA1"
with rig.postgres() as dsn, rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    theirs = psycopg.connect(dsn, autocommit=True)
    for table, values in ("in_first", [MARKED, "B2"]), ("in_second", ["B2", MARKED]):
        theirs.execute(f"CREATE TABLE {table} AS SELECT unnest(%s::text[]) AS code", [values])
    dump = subprocess.run(["pg_dump", "--no-owner", dsn], capture_output=True, check=True).stdout
    subprocess.run(["psql", "-Xq", "-v", "ON_ERROR_STOP=1", cluster.dsn], input=dump, capture_output=True, check=True)
    first, second = (rig.attempt(cluster.connect(), f"TABLE {table} ORDER BY code") for table in ("in_first", "in_second"))
if second != [("B2",), (MARKED,)]:
    rig.undecided(f"the control has {second}")
rig.verdict(first != second, f"the table has {first}")
