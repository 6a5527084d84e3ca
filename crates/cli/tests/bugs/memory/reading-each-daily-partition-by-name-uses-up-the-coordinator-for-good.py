"""A nightly check counts the rows of each daily partition by its name. Their statistics together are more than the coordinator's cap.
Every count must pass, and the coordinator must stay within its cap."""

import rig
from _caps import Watch
from _crowds import small_coordinators

DAYS, WIDTH = 150, 80
COLUMNS = [f"c{n}" for n in range(WIDTH)]

with small_coordinators(hosts=2) as cluster, Watch(cluster) as watch:
    session = cluster.connect()
    session.execute(f"""CREATE TABLE event (id bigint, day date, {", ".join(f"{name} text" for name in COLUMNS)}) DISTRIBUTED BY (id)
        PARTITION BY RANGE (day) (START (date '2020-01-01') END (date '2020-01-01' + {DAYS}) EVERY (interval '1 day'))""")
    values = ", ".join(f"'Distribution centre no. ' || md5((i % 200 + {n})::text) AS {name}" for n, name in enumerate(COLUMNS))
    session.execute(f"CREATE TABLE one_day AS SELECT i AS id, {values} FROM generate_series(1, 400) i")
    session.execute(f"INSERT INTO event SELECT id, date '2020-01-01' + n, {', '.join(COLUMNS)} FROM one_day, generate_series(0, {DAYS - 1}) n")
    partitions = [name for (name,) in session.execute("SELECT inhrelid::regclass::text FROM pg_inherits")]
    wrong = [(name, got) for name in partitions if (got := rig.attempt(session, f"SELECT count(*) FROM {name}")) != [(400,)]]
    # One query needs the statistics of them all.
    together = rig.attempt(session, "SELECT count(*) FROM (" + " UNION ALL ".join(f"SELECT id FROM {name}" for name in partitions) + ") s")
    faults = watch.faults()
    rig.verdict(
        wrong or faults or together != [(400 * DAYS,)],
        f"{len(wrong)} counts failed {wrong[:1]}, their union gave {together}, and {faults or 'no cap was passed'}",
    )
