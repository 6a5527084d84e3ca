"""Both disks of a segment are destroyed, the second while a stand-in is still fetching from it. That is the usual way to lose both.

Promise: docs/backup.md: start the hosts with empty disks and run `rollback`.
Cause: it named a half-rebuilt copy, for the operator to empty. But such copies fill each other, so each copy that was emptied was named again.
CONTROL=same-instant destroys both disks at once, so there is no stand-in. CONTROL=all-together empties every copy while all their hosts are stopped.
CONTROL=each-in-turn ignores the hint, and empties the stand-in and then the others, one at a time.
"""

import os
import re
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path

import rig

CONTROL, ROUNDS = os.environ.get("CONTROL"), 8
DIGEST = "SELECT count(*), sum(i) FROM t"


def stop(*hosts):
    victims = [p for p in k.processes() if p["host"] in hosts]
    k.signal(victims, signal.SIGSTOP)
    k.signal(victims)
    time.sleep(0.5)


def start():
    """`up` would wait two minutes for a cluster that takes writes."""
    up = subprocess.Popen([rig.BINARY, "up", "--dir", k.dir, "--detach"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    time.sleep(7)
    up.kill()
    up.wait()


with tempfile.TemporaryDirectory() as aside, rig.Cluster("--archive", f"{aside}/archive", hosts=6, segments_per_host=1) as k:
    k.command("down")
    for file in [k.dir / "cluster.toml", *k.dir.glob("*/cluster.toml")]:  # so that a rebuild takes 20 s, as a large one takes hours
        file.write_text('backfill_rate = "1MiB"\n' + re.sub(r"(?m)^backfill_rate.*\n", "", file.read_text()))
    k.up()
    with k.connect() as c:
        c.execute("CREATE TABLE t (i int, a float8, b float8, c float8, d float8) DISTRIBUTED BY (i)")
        for _ in range(8):
            c.execute("INSERT INTO t SELECT g, random(), random(), random(), random() FROM generate_series(1, 600000) g")
        want = rig.attempt(c, DIGEST)
    if k.command("backup").returncode or {p["host"] for p in k.processes(segment=4)} != {"h4", "h5"}:
        rig.undecided("no backup, or segment 4 is not on h4 and h5")
    # If the stand-in and the archive had every file between them, the segment would be rebuilt with no rollback.
    # So three more tables each get files that take the stand-in 14 s.
    k.command("archive stop").check_returncode()
    with k.connect() as c:
        for number in range(3):
            c.execute(f"CREATE TABLE later{number} AS SELECT * FROM t WHERE i <= 300000 DISTRIBUTED BY (i)")
        c.execute("INSERT INTO t SELECT g, random(), random(), random(), random() FROM generate_series(1, 600000) g")
    if CONTROL != "same-instant":
        stop("h4")
        time.sleep(6)
        if not any(r["segment"] == 4 and r["bytes_left"] for r in k.status()["rebuilding"]):
            rig.undecided("segment 4 is not being rebuilt")
    stop("h4", "h5")
    for host in ("h4", "h5"):
        for folder in (k.dir / host).glob("segment-*"):
            shutil.rmtree(folder)
        (k.dir / host / "witness").unlink(missing_ok=True)
    start()
    k.command("archive set", "--to", f"{aside}/archive").check_returncode()
    named = []
    for n in range(ROUNDS):
        done = k.command("rollback", "--accept-loss")
        print(done.returncode, (done.stdout + done.stderr).strip().replace("\n", " / ")[-200:], flush=True)
        if not done.returncode:
            with k.connect() as c:
                got = rig.attempt(c, DIGEST)
            rig.verdict(got != want, f"rolled back after emptying {named}: {got}, and the backup had {want}")
        hosts = re.findall(r"segment 4 on (h\d) is not whole", done.stderr)
        if not hosts:
            time.sleep(5)
            continue
        if CONTROL == "all-together":
            hosts = sorted({p["host"] for p in k.processes(segment=4)})
        elif CONTROL == "each-in-turn":
            hosts = [sorted({p["host"] for p in k.processes(segment=4)})[n % 3]]
        stop(*hosts)
        for host in hosts:
            (k.dir / host / "segment-4").rename(Path(aside) / f"{n}-{host}")
        named += hosts
        start()
    if len(named) < 5:
        rig.undecided("the rollback was refused for another reason")
    rig.verdict(True, f"the rollback is still refused after following its hint {len(named)} times: {named}")
