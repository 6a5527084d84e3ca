"""A portal whose statement begins no transaction outlives Sync, so its name cannot be used again (42P03). One of COMMIT outlives that.
DEALLOCATE ALL and DISCARD ALL drop the unnamed statement, which PostgreSQL keeps (26000).
"""

import rig
from _wire import SYNC, Client, bind, execute, parse

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    wrong = []
    for sql, run in [("", [execute("p")]), ("SET search_path = public", [])]:
        client = Client(cluster)
        client.exchange(parse(sql), bind(portal="p"), *run, SYNC)
        if (got := client.exchange(parse("SELECT 5"), bind(portal="p"), execute("p"), SYNC)) != ["5"]:
            wrong.append(f"after a portal of {sql!r}: {got}")
    for sql in ["COMMIT", "ROLLBACK"]:
        ending = [parse(sql), bind(portal="p"), execute("p")]
        if (got := Client(cluster).exchange(*ending, parse("SELECT 5"), bind(portal="p"), execute("p"), SYNC)) != ["5"]:
            wrong.append(f"after a portal of {sql}, with no Sync: {got}")
    for sql in ["DEALLOCATE ALL", "DISCARD ALL"]:
        client = Client(cluster)
        client.exchange(parse("SELECT 5"), parse(sql, "all"), bind(statement="all"), execute(), SYNC)
        if (got := client.exchange(bind(), execute(), bind(statement="all"), SYNC)) != ["5", "26000"]:
            wrong.append(f"after {sql}: {got}")
    rig.verdict(wrong, "; ".join(wrong) or "each lasts as long as in PostgreSQL")
