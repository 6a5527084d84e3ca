r"""A `\.` whose line ends otherwise than the first line ends the data, and the load succeeds without the rows after it. PostgreSQL fails it,
as it does a `\.` inside a header in the text format.
Cause: Splitter (crates/copy/src/splitter.rs) compares only the ends of rows, and does not look into a header.
"""

import itertools

import rig

ENDS = ["\n", "\r\n"]
DATA = [f"{f'a{first}' * rows}\\.{last}b{first}" for rows in (0, 1, 2, 200_000) for first, last in itertools.product(ENDS, ENDS)]
DATA += [f"{line}{end}b{end}" for line in ("a\\.b", "a\\\\.b", "a\\\\\\.b", "a\\.") for end in ENDS]


def load(db, options, data):
    cursor = db.cursor()
    try:
        with cursor.copy(f"COPY t FROM STDIN ({options})") as copy:
            copy.write(data)
    except rig.psycopg.Error as error:
        return error.sqlstate
    return cursor.rowcount


with rig.Cluster(hosts=3, segments_per_host=1) as cluster, rig.postgres() as dsn:
    sides, wrong = (cluster.connect(), rig.psycopg.connect(dsn, autocommit=True)), 0
    for db in sides:
        db.execute("CREATE TABLE t (note text)")
    for form, header, data in itertools.product(("text", "csv"), (True, False), DATA):
        ours, theirs = (load(db, f"FORMAT {form}, HEADER {header}", data) for db in sides)
        if ours != theirs:
            print(f"{form}, header {header}, {data[-20:]!r}: {ours}, and in PostgreSQL {theirs}")
            wrong += 1
    rig.verdict(wrong, f"{wrong} of {4 * len(DATA)} loads differ from PostgreSQL's")
