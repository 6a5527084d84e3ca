"""PostgreSQL sends a notice at once, which is how a long procedure shows its progress. Here it used to wait for the statement's end."""

import time
import rig


def delay(connection):
    heard, start = [], time.monotonic()
    connection.add_notice_handler(lambda _: heard.append(time.monotonic() - start))
    connection.execute("CREATE PROCEDURE nightly() LANGUAGE plpgsql AS $$BEGIN RAISE NOTICE 'step 1'; COMMIT; PERFORM pg_sleep(4); END$$")
    connection.execute("CALL nightly()")
    return heard[0]


with rig.postgres() as dsn, rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    theirs, ours = delay(rig.psycopg.connect(dsn, autocommit=True)), delay(cluster.connect())
rig.verdict(ours > 3 > theirs, f"the notice came after {ours:.1f} s, and from PostgreSQL after {theirs:.1f} s")
