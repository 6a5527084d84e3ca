"""A table that is made in one schema is committed into another, in which its maker may not create, if the two swap names before the COMMIT.

A loader, who has CREATE only on `staging`, makes and fills a table there in a transaction. Meanwhile a release swaps `staging` and `live` by three
renames. All of it succeeds. The table should be in the schema that it was made in, now called `live`, as in PostgreSQL. It is in the other,
to which the loader has no right at all, so the published schema lacks it and the loader cannot read it. A view and SET SCHEMA go the same way.
Dropping the schema and making another of its name, in contrast, gives the loader 40001.
"""

import rig

SWAP = ["ALTER SCHEMA live RENAME TO old", "ALTER SCHEMA staging RENAME TO live", "ALTER SCHEMA old RENAME TO staging"]

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    admin = cluster.connect(options="-c lock_timeout=3s")
    admin.execute("CREATE ROLE loader LOGIN PASSWORD 'loader'; CREATE SCHEMA live; CREATE SCHEMA staging; GRANT ALL ON SCHEMA staging TO loader")
    (own,) = admin.execute("SELECT 'staging'::regnamespace::oid").fetchone()
    loader = cluster.connect(user="loader", password="loader")

    def schemas_of(table):
        return [oid for (oid,) in admin.execute("SELECT relnamespace FROM pg_class WHERE relname = %s", [table])]

    loader.execute("BEGIN; CREATE TABLE staging.control AS SELECT 1 AS id; COMMIT")
    if schemas_of("control") != [own] or rig.attempt(loader, "CREATE TABLE live.denied (id int)") != "42501":
        rig.undecided("the control failed")
    loader.execute("BEGIN; CREATE TABLE staging.invoice AS SELECT 1 AS id")
    swap = rig.attempt(admin, "; ".join(SWAP))
    commit = rig.attempt(loader, "COMMIT")
    found = schemas_of("invoice")
    rig.verdict(found not in ([], [own]), f"the swap gave {swap} and the COMMIT {commit}. The table was made in schema {own}, and is in {found}")
