"""ALTER SCHEMA ... RENAME lets every role read the past of a dropped table again, which its successor had closed. A purge then misses it too.

`hr.salary` was granted to PUBLIC by mistake, and was dropped and made again without the grant. That closes its past: an analyst gets 42501.
Then the schema is renamed to `people`, with the new table in it, and the analyst reads the old rows as `hr.salary FOR SYSTEM_TIME`.
`purge_history('people.salary')` says true, and she still reads them. `UNDROP TABLE people.other` does not find a table that was dropped from
that schema before the rename (42P01), nor does its old name (3F000).
"""

import time

import rig

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    owner = cluster.connect()
    owner.execute("""
        CREATE ROLE analyst LOGIN PASSWORD 'analyst';
        CREATE SCHEMA hr;
        GRANT USAGE ON SCHEMA hr TO PUBLIC;
        CREATE TABLE hr.salary AS SELECT 'Bob' AS name, 90000 AS pay;
        GRANT SELECT ON hr.salary TO PUBLIC""")
    time.sleep(0.1)
    (moment,) = owner.execute("SELECT now()::text").fetchone()
    time.sleep(0.1)
    owner.execute("DROP TABLE hr.salary; CREATE TABLE hr.salary AS SELECT 'Bob' AS name, 90000 AS pay")
    analyst = cluster.connect(user="analyst", password="analyst")

    def read():
        return [rig.attempt(analyst, f"SELECT * FROM {schema}.salary FOR SYSTEM_TIME AS OF '{moment}'") for schema in ("hr", "people")]

    before = read()
    if before[0] != "42501":
        rig.undecided(f"before the rename, the analyst got {before}")
    owner.execute("ALTER SCHEMA hr RENAME TO people")
    renamed = read()
    purge = rig.attempt(owner, "SELECT ledgerline.purge_history('people.salary')")
    purged = read()
    has_rows = any(isinstance(outcome, list) for outcome in renamed + purged)
    rig.verdict(has_rows, f"the analyst got {before[0]}, after the rename {renamed[0]}, and after a purge that gave {purge}, {purged[0]}")
