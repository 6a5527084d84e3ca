"""`DROP TYPE stage CASCADE` takes a column away by mistake. `FOR SYSTEM_TIME AS OF` still shows it, but the statements that would bring it back fail.
`WHERE stage = 'held'`, and any view with such a condition, give 42704 "type with OID 16384 does not exist". `CREATE TABLE ... AS SELECT *` gives 40001
"Run the transaction again", however often that is done, so a client that retries never ends. Under `SET ledgerline.as_of` the same reads work.
"""

import rig

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("""CREATE TYPE stage AS ENUM ('packed', 'held');
        CREATE TABLE crate (id int, stage stage); INSERT INTO crate VALUES (1, 'packed'), (2, 'held');
        CREATE VIEW held AS SELECT id FROM crate WHERE stage = 'held'""")
    (moment,) = db.execute("SELECT clock_timestamp()::text").fetchone()
    then = f"FOR SYSTEM_TIME AS OF '{moment}'"

    def faults():
        reads = {sql: rig.attempt(db, sql) for sql in (f"SELECT id FROM crate {then} WHERE stage = 'held'", f"SELECT id FROM held {then}")}
        found = [f"{sql} gives {rows}" for sql, rows in reads.items() if rows not in ([(2,)], "0A000")]
        copies = [rig.attempt(db, f"DROP TABLE IF EXISTS saved; CREATE TABLE saved AS SELECT * FROM crate {then}; DROP TABLE saved") for _ in range(3)]
        return found + ["CREATE TABLE AS gives 40001 each time"] * (copies == ["40001"] * 3)

    if control := faults():
        rig.undecided(f"while the type exists: {control}")
    db.execute("DROP TYPE stage CASCADE")
    found = faults()
    rig.verdict(found, "; ".join(found) or "the past is read with its own enum")
