"""In the text format, a backslash that is the last byte of the data escapes nothing. PostgreSQL drops it before it compares the field with the
spelling of NULL. Ledgerline drops it afterwards, and so stores a text for a NULL.
Cause: Parser::parse_text (crates/copy/src/parser.rs) compares the whole field.
"""

import rig

# The spelling of NULL, and the last field.
CASES = [("\\N", "\\N\\"), ("", "\\"), ("", "\\\\"), ("\\\\", "\\\\"), ("x\\", "x\\"), ("\\N", "\\N")]


def load(db, null, field):
    db.execute("DROP TABLE IF EXISTS t; CREATE TABLE t (id int, note text)")
    with db.cursor().copy(f"COPY t FROM STDIN (NULL '{null}')") as copy:
        copy.write(f"1\t{field}")
    return rig.attempt(db, "SELECT note FROM t")


with rig.Cluster(hosts=3, segments_per_host=1) as cluster, rig.postgres() as dsn:
    sides = cluster.connect(), rig.psycopg.connect(dsn, autocommit=True)
    ours, theirs = ([load(db, *case) for case in CASES] for db in sides)
    rig.verdict(ours != theirs, f"Ledgerline stored {ours}, and PostgreSQL {theirs}")
