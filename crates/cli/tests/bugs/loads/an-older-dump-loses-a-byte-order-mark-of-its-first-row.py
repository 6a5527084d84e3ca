"""A dump by release 0.3.0 or by PostgreSQL comes back with another value if a table's first value begins with U+FEFF. Loads of
0.3.0 stored just such values. Nothing is said, unless a key is then doubled, or missed by the rows that refer to it.

Promise: docs/loading.md: such a stream gives 22P04, and its hint says how to keep the character.
Cause: `Splitter::check_start` dropped the mark from any stream.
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
    restore = ["psql", "-Xq1f-", "-v", "ON_ERROR_STOP=1", "-v", "VERBOSITY=verbose", cluster.dsn]
    refusal = subprocess.run(restore, input=dump, capture_output=True, check=False).stderr
    if b"22P04" not in refusal or rb"\357\273\277" not in refusal:
        rig.verdict(True, f"the dump gave {refusal}")
    subprocess.run(restore, input=dump.replace(f"stdin;\n{MARKED}".encode(), b"stdin;\n" + rb"\357\273\277A1"), capture_output=True, check=True)
    db = cluster.connect()
    db.execute("CREATE TABLE pair (n int, code text)")
    for how, data in ("", "1\ta\n"), ("(code, n) FROM STDIN (HEADER)", "code\tn\na\t1\n"), ("(code, n) FROM STDIN CSV", "a,1\n"):
        with db.cursor().copy(f"COPY pair {how or 'FROM STDIN'}") as copy:
            copy.write("\ufeff" + data)
    if (pairs := rig.attempt(db, "TABLE pair")) != [(1, "a")] * 3:
        rig.verdict(True, f"marks that cannot be data gave {pairs}")
    first, second = (rig.attempt(cluster.connect(), f"TABLE {table} ORDER BY code") for table in ("in_first", "in_second"))
if second != [("B2",), (MARKED,)]:
    rig.undecided(f"the control has {second}")
rig.verdict(first != second, f"the table has {first}")
