"""One of a follower's three hosts loses its mount of the archive. The follower must go on, and be promoted with no loss.

First it is a host with a primary and a standby, which gets its primary back with its mount. Then it is the leader's host.
Each host has a mount namespace of its own, so no mount outlasts it.
"""

import subprocess
import tempfile
from contextlib import ExitStack

import rig


def eventually(condition):
    return rig.processes.wait_for(condition, 120, every=0.5)


def count():
    try:
        with second.connect() as session:
            return rig.attempt(session, "SELECT count(*) FROM payment")
    except rig.psycopg.OperationalError:
        return "no login"


def start_host(name):
    words = [rig.BINARY, "host", "--overcommit", f"--name={name}", "--dir", second.dir / name, "--config", second.dir / "cluster.toml"]
    host = stack.enter_context(subprocess.Popen(["unshare", "--mount", *words], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    stack.callback(host.kill)
    return host


def on(name, *words):
    subprocess.run(["nsenter", "--mount", f"--target={hosts[name].pid}", *words], check=True)


def leaders_host():
    return eventually(lambda: second.processes(role="coordinator"))[0]["host"]


def load_without(name, rows):
    on(name, "mount", "-t", "tmpfs", "-o", "ro", "none", folder)
    db.execute("INSERT INTO payment SELECT generate_series(1, 100)")
    first.command("backup").check_returncode()
    if not eventually(lambda: count() == [(rows,)]):
        rig.verdict(True, f"while {name} lacks the archive, the follower has {count()} of {rows} rows")


with (
    tempfile.TemporaryDirectory() as folder,
    rig.Cluster("--archive", f"{folder}/archive", hosts=3, segments_per_host=1) as first,
    rig.Cluster(hosts=3, segments_per_host=1, port=13000) as second,
    ExitStack() as stack,
):
    second.command("down").check_returncode()
    hosts = {name: start_host(name) for name in ("h0", "h1", "h2")}
    stack.callback(second.command, "down")
    if not eventually(lambda: second.status().get("healthy")):
        rig.undecided("the follower did not start")
    db = first.connect()
    db.execute("CREATE TABLE payment AS SELECT generate_series(1, 100) AS id DISTRIBUTED BY (id)")
    first.command("backup").check_returncode()
    second.command("restore", "--from", f"{folder}/archive", "--follow").check_returncode()

    other = min(hosts.keys() - {leaders_host()})
    if not eventually(lambda: second.processes(host=other, role="primary")):
        rig.undecided(f"{other} has no primary")
    load_without(other, 200)
    on(other, "umount", folder)
    if not eventually(lambda: second.processes(host=other, role="primary")):
        rig.verdict(True, f"{other} has the archive again, but not its primary")

    load_without(leaders_host(), 300)
    # On a slow machine the archive's last record may be over a minute old, and a refusal costs nothing.
    is_promoted = eventually(lambda: first.command("backup").returncode == 0 and second.command("promote").returncode == 0)
    rig.verdict(not is_promoted or not eventually(lambda: count() == [(300,)]), f"promoted: {bool(is_promoted)}, with {count()} of 300 rows")
