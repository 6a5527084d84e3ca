"""A feed begins each transaction before it ends the last, so its replicated tables are never without a writer. A host is added, and then retired.
The tables should follow, and every copy should have the rows of a hashed twin, whatever else was done to them while their new copies were partial.

Promise: docs/growth.md: tables "spread over the new number of segments by themselves, and end up as if they had been loaded there".
Cause: crates/session/src/spreading/replicated.rs needed a moment without writers.
"""

import itertools

import rig

# The feed writes to all of these, and each has a twin.
TABLES = ["plain", "keyed", "parted"]
WRITES = [
    "INSERT INTO {t} SELECT id, 0 FROM generate_series({n} * 100, {n} * 100 + 9) id RETURNING id",
    "INSERT INTO {t} SELECT id + 10, v FROM {t} WHERE id >= {n} * 100",
    "UPDATE {t} SET v = v + 1 WHERE id % 3 = 0 RETURNING id, v",
    "DELETE FROM {t} WHERE id % 100 = 7",
    "DELETE FROM {t} USING wide WHERE id % 100 = wide.n RETURNING id",
    "MERGE INTO {t} USING wide ON id = {n} * 100 + n + 17 WHEN MATCHED THEN UPDATE SET v = 5 WHEN NOT MATCHED THEN INSERT VALUES ({n} * 100 + n + 17, 6)",
    "SELECT id, v FROM {t} JOIN wide ON id % 5 = n",
]

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db, *feeds = (cluster.connect() for _ in range(3))
    db.execute("CREATE TABLE wide AS SELECT generate_series(1, 4) n DISTRIBUTED BY (n)")
    for suffix, distribution in ("", "REPLICATED"), ("_twin", "BY (id)"):
        db.execute(f"""CREATE TABLE plain{suffix} (id int, v int) DISTRIBUTED {distribution};
            CREATE TABLE keyed{suffix} (id int PRIMARY KEY, v int) DISTRIBUTED {distribution};
            CREATE TABLE parted{suffix} (id int, v int) DISTRIBUTED {distribution} PARTITION BY RANGE (id);
            CREATE TABLE low{suffix} PARTITION OF parted{suffix} FOR VALUES FROM (MINVALUE) TO (0);
            CREATE TABLE high{suffix} PARTITION OF parted{suffix} FOR VALUES FROM (0) TO (MAXVALUE)""")
    numbers = itertools.count(1)
    problems = []

    def take_turn_and_ask_for(width):
        n = next(numbers)
        feeds.reverse()
        feeds[0].execute("BEGIN")
        for table, suffix in itertools.product(["plain", "keyed", "low"], ["", "_twin"]):
            feeds[0].execute(f"INSERT INTO {table}{suffix} VALUES (%s, 0)", [-n], prepare=True)
        for table in "plain", "plain_twin":
            with feeds[0].cursor().copy(f"COPY {table} FROM STDIN") as copy:
                copy.write_row((-n, 1))
        feeds[1].execute("COMMIT")
        for table, write in itertools.product(TABLES, WRITES):
            found, expected = (rig.attempt(db, write.format(t=it, n=n)) for it in (table, f"{table}_twin"))
            if sorted(found) != sorted(expected):
                problems.append(f"{write.format(t=table, n=n)} gave {found}, not {expected}")
        widths = db.execute("SELECT DISTINCT numsegments FROM gp_distribution_policy WHERE policytype = 'r'").fetchall()
        moving = {name for (name,) in db.execute("SELECT object FROM gp_pending_moves")} & {f"table public.{it}" for it in TABLES}
        return widths == [(width,)] and not moving

    def follow(width):
        if not rig.processes.wait_for(lambda: take_turn_and_ask_for(width), 180, every=0.2):
            rig.verdict(True, f"beside the feed, the tables did not come to lie on {width} segments")
        feeds[0].execute("COMMIT")
        for table, segment in itertools.product(TABLES, range(width)):
            copy = db.execute(f"SELECT * FROM {table} WHERE gp_segment_id = {segment} ORDER BY 1, 2").fetchall()
            if copy != db.execute(f"SELECT * FROM {table}_twin ORDER BY 1, 2").fetchall():
                problems.append(f"the copy of {table} on segment {segment} of {width} is wrong")

    take_turn_and_ask_for(3)
    cluster.options[cluster.options.index("--hosts") + 1] = "4"
    cluster.up()
    follow(4)
    take_turn_and_ask_for(4)
    cluster.command("retire", "--host", "h3", "--timeout", "5")
    follow(3)
    rig.verdict(problems, "\n".join(problems[:3]) or "every copy is right")
