"""A header that ends in a carriage return alone takes in the rows up to the first line feed outside quotes, and the load succeeds without them.
PostgreSQL fails it, and docs/loading.md says that Ledgerline does too.
Cause: Splitter::skip_header (crates/copy/src/splitter.rs) only compares the numbers of carriage returns and line feeds in the header.
"""

import psycopg
import rig

REFUSED = "22P04"
# The format, the data, and the number of rows that it must load.
CASES = [
    ("csv", b"id,note\r1,a\n2,b\n", REFUSED),
    ("csv", b'id,note\r1,"two\nlines"\r2,b\n', REFUSED),
    ("text", b"id\tnote\r1\ta\n2\tb\n", REFUSED),
    ("csv", b"id,note\r\n1,a\r\n", 1),
    ("csv", b'id,"the\r\nnote"\r\n1,a\r\n', 1),
    ("csv", b'id,"the\rnote"\n1,a\n', 1),
    ("text", b"id\tthe\\\rnote\n1\ta\n", 1),
]


def load(db, statement, data):
    cursor = db.cursor()
    try:
        with cursor.copy(statement) as copy:
            copy.write(data)
    except psycopg.Error as error:
        return error.sqlstate
    return cursor.rowcount


with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db, wrong = cluster.connect(), 0
    db.execute("CREATE TABLE t (id int, note text)")
    for form, data, expected in CASES:
        for limit in "", "SEGMENT REJECT LIMIT 10":
            outcome = load(db, f"COPY t FROM STDIN (FORMAT {form}, HEADER) {limit}", data)
            print(f"{data} {limit}: {outcome}")
            wrong += outcome != expected
    rig.verdict(wrong, f"{wrong} of {2 * len(CASES)} loads had the wrong outcome")
