"""A feed empties today's partition of tables with ten years of days. After each turn one more analyst begins a REPEATABLE READ transaction and goes idle,
which keeps a copy of those tables' definitions. The oldest must be given up, with 40001, before the feed or a report fails or the cap is passed."""

import rig
from _caps import Watch
from _crowds import small_coordinators

TABLES, TURNS = 6, 70

with small_coordinators(352) as cluster, Watch(cluster) as watch:
    feed = cluster.connect()
    feed.execute("CREATE TABLE depot (id int)")
    for n in range(TABLES):
        feed.execute(f"""CREATE TABLE event_{n} (id bigint, day date, note text) DISTRIBUTED BY (id)
            PARTITION BY RANGE (day) (START (date '2016-01-01') END (date '2026-01-01') EVERY (interval '1 day'))""")
    analysts = []
    for turn in range(1, TURNS + 1):
        analysts.append(cluster.connect(connect_timeout=60))
        analysts[-1].execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM depot")
        truncate = "TRUNCATE " + ", ".join(f"event_{n}_1_prt_3653" for n in range(TABLES))
        for sql in [truncate, "INSERT INTO depot VALUES (1)", "SELECT count(*) FROM event_0"]:
            if (outcome := rig.attempt(feed, sql)) not in ("TRUNCATE TABLE", "INSERT 0 1", [(0,)]):
                rig.verdict(True, f"beside {turn} idle transactions, {sql:.30} gave {outcome}")
    seen = [rig.attempt(analyst, "SELECT count(*) FROM depot") for analyst in analysts]
    is_right = all(got in ("40001", [(turn,)]) for turn, got in enumerate(seen)) and "40001" not in seen[-5:]
    faults = watch.faults()
    rig.verdict(faults or not is_right, f"the analysts then saw {seen}, and {faults or 'no cap was passed'}")
