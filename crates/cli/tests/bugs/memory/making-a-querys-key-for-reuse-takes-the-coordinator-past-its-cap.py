"""A query's constants read `current_date`, and are larger than the coordinator's cap once they are computed. Making its key for reuse must not pass that cap."""

import rig
from _caps import Watch
from _crowds import small_coordinators

ITEMS = ", ".join(f"lpad(current_date::text, 60000) || {n}" for n in range(4000))
QUERY = f"SELECT count(*) FROM note WHERE text IN ({ITEMS})"

with small_coordinators() as cluster, Watch(cluster) as watch:
    session = cluster.connect()
    session.execute("CREATE TABLE note (text text); INSERT INTO note VALUES ('a')")
    session.execute("SET ledgerline.reuse = on")
    outcome = rig.attempt(session, QUERY)
    faults = watch.faults()
    rig.verdict(faults or outcome not in ("53200", [(0,)]), f"it gave {outcome}, and {faults or 'no process passed its cap'}")
