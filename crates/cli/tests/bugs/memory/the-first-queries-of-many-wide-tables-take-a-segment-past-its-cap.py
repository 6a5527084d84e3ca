"""Sessions each count the rows of a different table of 200 columns, at the same moment. No table has statistics yet, so all are gathered together."""

import rig
from _caps import Watch
from _crowds import at_once

SESSIONS = 120
KINDS = ["i * {n} % 100003", "md5((i % 31 + {n})::text)", "(i % 53 / 100.0)::numeric(12,2)", "'code ' || i % 23"]

with rig.Cluster("--segment-memory", "128MiB", hosts=3, segments_per_host=1) as cluster, Watch(cluster) as watch:
    session = cluster.connect()
    columns = ", ".join(f"{KINDS[n % 4].format(n=n + 3)} AS c{n}" for n in range(199))
    session.execute(f"CREATE TABLE model AS SELECT i AS id, {columns} FROM generate_series(1::bigint, 3000) i")
    session.execute("; ".join(f"CREATE TABLE copy_{n} CLONE model" for n in range(SESSIONS)))
    answers = at_once(cluster, SESSIONS, lambda session, n: rig.attempt(session, f"SELECT count(*) FROM copy_{n} WHERE id > 0"))
    faults = watch.faults()
    rig.verdict(faults or set(answers) != {"[(3000,)]"}, f"the crowd got {dict(answers)}, and {faults or 'no cap was passed'}")
