"""Sessions each join four tables with ten years of daily partitions, at the same moment. Their plans together are more than the coordinator has,
so some must wait for the others. The coordinator has a quarter of its usual cap, and so fewer sessions stand for two hundred."""

import rig
from _caps import Watch
from _crowds import at_once, small_coordinators

SESSIONS, ROWS = 60, 3000
JOINS = " ".join(f"JOIN daily_{n} USING (id)" for n in (1, 2, 3))


def report(session, number):
    return rig.attempt(session, f"SELECT count(*), sum(a.amount) FROM daily_0 a {JOINS} WHERE a.id <> {-1 - number}")


with small_coordinators() as cluster, Watch(cluster) as watch:
    session = cluster.connect()
    for n in range(4):
        session.execute(f"""CREATE TABLE daily_{n} (id bigint, day date, amount int) DISTRIBUTED BY (id)
            PARTITION BY RANGE (day) (START (date '2016-01-01') END (date '2026-01-01') EVERY (interval '1 day'))""")
        session.execute(f"INSERT INTO daily_{n} SELECT i, date '2016-01-01' + i / 30, 1 FROM generate_series(0, {ROWS - 1}) i")
    outcomes = at_once(cluster, SESSIONS, report)
    faults = watch.faults()
    rig.verdict(faults or set(outcomes) != {str([(ROWS, ROWS)])}, f"the queries gave {dict(outcomes)}, and {faults or 'no cap was passed'}")
