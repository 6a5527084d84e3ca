"""On a cluster made by plain `up`, another user of the machine logs in as the superuser, knowing only the port.

That user must need a password at every coordinator, at every console and through a standby that forwards, and must not enter the cluster's folder.
Cause: a role without a password was taken at its word, whoever had connected.
"""

import base64
import http.client
import os
import re
import subprocess
import time
from contextlib import contextmanager, suppress
from pathlib import Path
from urllib.parse import urlparse

import psycopg
import rig
from _tracing import await_tracer

NOBODY = 65534
HOSTS = ["h0", "h1", "h2"]


@contextmanager
def as_another_user():
    os.seteuid(NOBODY)
    try:
        yield
    finally:
        os.seteuid(0)


def log_in(host, **login):
    """The host that runs the session, which its pid tells, or why there is none."""
    try:
        with cluster.connect(on=host, **login) as connection:
            return HOSTS[connection.info.backend_pid % len(HOSTS)]
    except psycopg.OperationalError as error:
        return "refused" if "password" in str(error) else "unavailable"


def scrape(login=None):
    connection = http.client.HTTPConnection(console)
    connection.request("GET", "/metrics", headers={"Authorization": b"Basic " + base64.b64encode(login.encode())} if login else {})
    return connection.getresponse().status


def is_forwarding(standby):
    folder = Path(standby["dir"])
    log = folder.parent / "logs" / f"{folder.name}.log"
    verdicts = re.findall(r'"forwards_clients":(\w+)', log.read_text())
    return verdicts[-1:] == ["true"]


def log_in_through_a_standby_that_forwards():
    """A standby forwards its clients for some seconds after its log has become stuck."""
    standby = cluster.processes(role="standby")[0]
    words = ["strace", "-f", "-qq", "-o/dev/null", "--trace=fsync,fdatasync", "--inject=fsync,fdatasync:delay_enter=300s"]
    disk = subprocess.Popen([*words, f"--attach={standby['pid']}"], stderr=subprocess.DEVNULL)
    try:
        await_tracer(standby)
        deadline = time.monotonic() + 60
        while time.monotonic() < deadline:
            with suppress(psycopg.Error):
                owner.execute("COMMENT ON ROLE ann IS 'a commit to flush'")
            # A login that came earlier would wait for the log, and so miss the seconds in which it forwards.
            if not is_forwarding(standby):
                time.sleep(0.1)
                continue
            own = log_in(standby["host"])
            with as_another_user():
                without, given = log_in(standby["host"]), log_in(standby["host"], password=password)
            if own == given == leader:
                return without
            time.sleep(0.3)
    finally:
        disk.kill()
    return rig.undecided("the standby did not forward its clients")


with rig.Cluster(hosts=len(HOSTS), segments_per_host=1) as cluster:
    # As release 0.2 left it.
    cluster.dir.chmod(0o755)
    cluster.up()
    leader = cluster.processes(role="coordinator")[0]["host"]
    console = urlparse(cluster.status()["console"]).netloc
    password = (cluster.dir / "secrets/password").read_text().strip()
    owner = cluster.connect(on=leader)
    owner.execute("CREATE USER ann; CREATE USER bob PASSWORD 'his'")
    checks = {"the owner logs in": all(log_in(host, user=user) in HOSTS for host in HOSTS for user in ("ledgerline", "ann")), "the owner scrapes": scrape() == 200}
    with as_another_user():
        checks |= {
            "a login needs a password": all(log_in(host, user=user, password=guess) == "refused" for host in HOSTS for user in ("ledgerline", "ann", "bob") for guess in ("", "x")),
            "a password logs in": log_in(leader, password=password) in HOSTS and log_in(leader, user="bob", password="his") in HOSTS,
            "the console needs a password": {scrape(login) for login in (None, "ledgerline:", "ledgerline:x", "ann:")} == {401},
            "a password opens the console": scrape(f"ledgerline:{password}") == 200,
            "the folder is closed": not os.access(cluster.dir, os.X_OK, effective_ids=True),
        }
    checks["a forwarded login needs a password"] = log_in_through_a_standby_that_forwards() == "refused"
    failed = [name for name, holds in checks.items() if not holds]
    rig.verdict(failed, f"these do not hold: {failed}")
