"""417 GB in 3,650 partitions is three files or more in each. With 200 columns, the zones of that many files pass the 32 MiB that a write set
may take, so a transaction that rewrites or copies the whole table does all of its work and then fails at COMMIT with 54000.
Here each file has one row, since a zone is no longer for more.
Cause: a write set is one message and one record of the log (`WriteSet::check_size`, crates/storage/src/write_set.rs).
"""

import rig

DAYS, FILES_A_DAY, COLUMNS = 3650, 3, 198

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    columns = ", ".join(f"c{n} bigint" for n in range(COLUMNS))
    db.execute(f"CREATE TABLE events (k int, day int, {columns}) DISTRIBUTED BY (k) PARTITION BY RANGE (day) (START (0) END ({DAYS}) EVERY (1))")
    values = ", ".join(f"1735689600000000 + day + {n}" for n in range(COLUMNS))
    db.execute("BEGIN")
    for _ in range(FILES_A_DAY):
        db.execute(f"INSERT INTO events SELECT 1, day, {values} FROM generate_series(0, {DAYS - 1}) day")
    outcome = rig.attempt(db, "COMMIT")
    rig.verdict(outcome != "COMMIT", f"the commit of {DAYS * FILES_A_DAY} files gives {outcome}")
