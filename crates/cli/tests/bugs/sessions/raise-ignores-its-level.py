"""RAISE WARNING with an ERRCODE came as a notice, as did RAISE INFO, and `client_min_messages` neither hid nor showed any."""

import psycopg
import rig

BLOCK = """DO $$ BEGIN RAISE DEBUG 'd'; RAISE LOG 'l'; RAISE INFO 'i'; RAISE NOTICE 'n'; RAISE WARNING 'w';
    RAISE WARNING 'coded' USING ERRCODE = 'no_data_found'; RAISE NOTICE 'coded' USING ERRCODE = '01000'; END $$"""


def reports(db):
    seen = []
    db.add_notice_handler(lambda it: "PL/pgSQL" in (it.context or "PL/pgSQL") and seen.append((it.severity, it.sqlstate, it.message_primary)))
    for level in ["notice", "warning", "error", "log", "debug1"]:
        db.execute(f"SET client_min_messages = {level}")
        db.execute(BLOCK)
    return seen


with rig.Cluster(hosts=3, segments_per_host=1) as cluster, rig.postgres() as dsn:
    ours, theirs = reports(cluster.connect()), reports(psycopg.connect(dsn, autocommit=True))
    rig.verdict(ours != theirs, f"PostgreSQL sent {theirs}\nand Ledgerline {ours if ours != theirs else 'the same'}")
