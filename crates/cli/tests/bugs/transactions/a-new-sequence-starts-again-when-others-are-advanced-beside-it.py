"""Sessions each create tables with a `serial` column, and insert into them in the same transaction. Now and then such a sequence starts again from 1,
so two committed rows have one id. It takes no fault. A cluster that has used more sequences shows it more often.

Promise: P65: `nextval` never repeats; docs/keys.md: "No value is given twice, whatever fails".
Cause: Counters::tidy in crates/leader/src/sequences.rs goes by a catalog that its caller read before it took `counts`. If a new sequence's first
position has been committed in between, tidy forgets that count. The next tidy then takes the counter for an orphan, since its sequence has not
committed yet, and removes it from the catalog.
Control: one session alone.
"""

from concurrent.futures import ThreadPoolExecutor

import rig

SESSIONS, ROUNDS, TABLES, OLD_SEQUENCES = 12, 6, 20, 1000

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute(";".join(f"CREATE SEQUENCE old{n}" for n in range(OLD_SEQUENCES)))
    for first in range(0, OLD_SEQUENCES, 100):
        db.execute("SELECT " + ",".join(f"nextval('old{n}')" for n in range(first, first + 100)))
    repeated = []

    def stage(session):
        own = cluster.connect()
        tables = [f"stage_{session}_{n}" for n in range(TABLES)]
        insert = ";".join(f"INSERT INTO {table} DEFAULT VALUES" for table in tables)
        for _ in range(ROUNDS):
            if repeated:
                break
            with own.transaction():
                own.execute(";".join(f"CREATE TABLE {table} (id serial)" for table in tables))
                own.execute(insert)
            own.execute(insert)
            for table in tables:
                ids = own.execute(f"SELECT id FROM {table}").fetchall()
                if len(set(ids)) < len(ids):
                    repeated.append((table, ids))
            own.execute("DROP TABLE " + ",".join(tables))

    stage(0)
    if repeated:
        rig.undecided(f"the control gave {repeated}")
    with ThreadPoolExecutor(SESSIONS) as pool:
        list(pool.map(stage, range(SESSIONS)))
    rig.verdict(bool(repeated), f"tables whose serial column has a value twice: {repeated}")
