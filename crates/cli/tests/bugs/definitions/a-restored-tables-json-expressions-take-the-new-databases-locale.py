"""A table that is restored into a database of another locale keeps its own locale only for its text columns. What it takes from `jsonb` changes.

A database with the locale C, as all from before version 6 have, is dropped. As docs/databases.md says, a new one of its name is made, which is
C.utf8, and the table is restored. Its unique, generated `lower(doc ->> 'email')` now gives 'jürgen@...' where its old rows have 'jÜrgen@...', so
the very same document is stored twice. `lower(email)` of a text column goes on as it did. CHECKs, index conditions and policies change alike.
"""

import tempfile

import rig

DOCUMENT = """'{"email": "JÜRGEN@example.com"}'"""

with tempfile.TemporaryDirectory() as archive, rig.Cluster("--archive", archive, hosts=3, segments_per_host=1) as cluster:
    admin = cluster.connect()
    admin.execute("CREATE DATABASE sales LOCALE 'C'")
    with cluster.connect(dbname="sales") as sales:
        sales.execute(f"""
            CREATE TABLE by_text (email text, login text GENERATED ALWAYS AS (lower(email)) STORED UNIQUE);
            CREATE TABLE by_json (doc jsonb, login text GENERATED ALWAYS AS (lower(doc ->> 'email')) STORED UNIQUE);
            INSERT INTO by_text VALUES ('JÜRGEN@example.com');
            INSERT INTO by_json VALUES ({DOCUMENT})""")
        (moment,) = sales.execute("SELECT now()::text").fetchone()
    admin.execute("DROP DATABASE sales WITH (FORCE)")
    admin.execute("CREATE DATABASE sales")
    cluster.command("backup")
    restored = {table: cluster.command("restore", "--from", archive, "--database", "sales", "--table", table, "--at", moment) for table in ("by_text", "by_json")}
    sales = cluster.connect(dbname="sales")
    control = rig.attempt(sales, "INSERT INTO by_text VALUES ('JÜRGEN@example.com')")
    if control != "23505":
        rig.undecided(f"the table with a text column gave {control}. {restored['by_text'].stderr}")
    if restored["by_json"].returncode:
        rig.verdict(False, f"the restore was refused: {restored['by_json'].stderr}")
    again = rig.attempt(sales, f"INSERT INTO by_json VALUES ({DOCUMENT})")
    rig.verdict(again != "23505", f"the same document again gave {again}, and the table has {rig.attempt(sales, 'SELECT login FROM by_json')}")
