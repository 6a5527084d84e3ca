"""A `rollback` takes back an `ALTER TYPE ... ADD VALUE`. A session that outlives it, as a pool's do, goes on storing that label with its batches
(`executemany`), though the enum lacks it, so the table's dump no longer loads. Once the label is added again after another, the session still stores
the old bytes. Those rows print as 'held', but `WHERE stage = 'held'` misses them and GROUP BY shows 'held' twice. A new session is right.
"""

import tempfile

import _sites
import rig

INSERT = "INSERT INTO crate VALUES (%s, %s)"


def batch(session, first):
    try:
        session.cursor().executemany(INSERT, [(id, "held") for id in range(first, first + 10)])
        return "stored"
    except rig.psycopg.Error as error:
        return error.sqlstate or "disconnected"


with tempfile.TemporaryDirectory() as folder, rig.Cluster("--archive", archive := f"{folder}/archive", hosts=3, segments_per_host=1) as cluster:
    pooled = cluster.connect()
    pooled.execute("CREATE TYPE stage AS ENUM ('packed'); CREATE TABLE crate (id int, stage stage) DISTRIBUTED BY (id)")
    cluster.command("backup").check_returncode()
    # Only so that the archive is sure to lack the next commits, as it does for some seconds in any case.
    cluster.command("archive stop").check_returncode()
    pooled.execute("ALTER TYPE stage ADD VALUE 'held'")
    batch(pooled, 0)
    copies = cluster.processes(segment=1)
    cluster.signal(copies, _sites.signal.SIGSTOP)
    for copy in copies:
        _sites.shutil.rmtree(copy["dir"])
    cluster.signal(copies)
    cluster.command("archive set", "--to", archive).check_returncode()
    if not rig.processes.wait_for(lambda: cluster.command("rollback", "--accept-loss").returncode == 0, 120, every=0.5):
        rig.undecided("the rollback was refused")

    db = cluster.connect()
    if (control := batch(db, 100)) != "22P02":
        rig.undecided(f"a new session's batch of the lost label gave {control}")
    while_missing = batch(pooled, 200)
    db.execute("DELETE FROM crate; ALTER TYPE stage ADD VALUE 'shipped'; ALTER TYPE stage ADD VALUE 'held'")
    batch(db, 300)
    batch(pooled, 400)
    groups = rig.attempt(db, "SELECT stage::text, n FROM (SELECT stage, count(*) AS n FROM crate GROUP BY 1) counted")
    [(found, printed)] = rig.attempt(db, "SELECT count(*) FILTER (WHERE stage = 'held'), count(*) FILTER (WHERE stage::text = 'held') FROM crate")
    rig.verdict(
        while_missing == "stored" or found != printed,
        f"the old session's batch of the lost label: {while_missing}; once it is back, = 'held' finds {found} of {printed} rows, and the groups are {groups}",
    )
