"""A segment has no primary, but an old copy and a half-built stand-in have every commit between them. `rollback` must be refused.

Promise: docs/backup.md: it is refused while the copies can still make a whole one. No acknowledged commit is lost for want of patience.
"""

import re
import shutil
import signal
import subprocess
import tempfile

import rig

LOAD = "INSERT INTO t SELECT g, random(), random(), random(), random() FROM generate_series(1, 600000) g"
wait_for = rig.processes.wait_for


def stop(host):
    victims = cluster.processes(host=host)
    cluster.signal(victims, signal.SIGSTOP)
    cluster.signal(victims)
    wait_for(lambda: not cluster.processes(host=host), 30)


with tempfile.TemporaryDirectory() as aside, rig.Cluster("--archive", f"{aside}/archive", hosts=6, segments_per_host=1) as cluster:
    cluster.command("down")
    for file in [cluster.dir / "cluster.toml", *cluster.dir.glob("*/cluster.toml")]:
        file.write_text('backfill_rate = "1MiB"\n' + re.sub(r"(?m)^backfill_rate.*\n", "", file.read_text()))
    cluster.up()
    db = cluster.connect()
    db.execute("CREATE TABLE t (i int, a float8, b float8, c float8, d float8) DISTRIBUTED BY (i)")
    for _ in range(6):
        db.execute(LOAD)
    cluster.command("backup").check_returncode()
    stop("h4")
    for _ in range(5):
        db.execute(LOAD)
    stop("h5")
    shutil.rmtree(cluster.dir / "h5/segment-4")
    with subprocess.Popen([rig.BINARY, "up", "--dir", cluster.dir, "--detach"], stdout=subprocess.DEVNULL):
        answers = []
        while not answers or not ("nothing to roll back" in answers[-1] or "--accept-loss" in answers[-1]):
            answers.append(cluster.command("rollback").stderr)
    rows = wait_for(lambda: rig.attempt(cluster.connect(), "SELECT count(*) FROM t") == [(11 * 600000,)], 60, every=1)
    if rows and not any("filling each other" in answer for answer in answers):
        rig.missed("some copy was whole at once")
    rig.verdict("--accept-loss" in answers[-1] or not rows, f"every row is there: {rows}; the last of {len(answers)} answers: {answers[-1]}")
