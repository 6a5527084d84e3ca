"""Makes a standby forward its new clients, by cutting its coordinator off from host d."""

import time

import rig
from _machines import address, eventually, sh


def cut_off_from_d(machines, standby):
    """The connections that the host's copies already have are spared."""
    sockets = sh(*machines.on(standby["host"]), "ss", "-tnpH", "dst", address("d"), capture_output=True, text=True).stdout
    ports = [line.split()[3].split(":")[1] for line in sockets.splitlines() if f"pid={standby['pid']}," in line]
    rules = "".join(f"ip daddr {address('d')} tcp {match} drop; " for match in ["flags == syn", *(f"sport {port}" for port in ports)])
    sh(*machines.on(standby["host"]), "nft", "-f", "-", input=f"table inet wall {{ chain o {{ type filter hook output priority 0; {rules}}}; }}", text=True)


def impair(machines, standby):
    # By then the host's copies have their connections.
    machines.connect().execute("CREATE TABLE t AS SELECT i FROM generate_series(1, 1000) g(i)")
    time.sleep(5)
    cut_off_from_d(machines, standby)
    [log] = (machines.dir / standby["host"] / "logs").glob("coordinator-*.log")
    if not eventually(lambda: '"forwards_clients":true' in log.read_text(), 30):
        rig.undecided("the standby does not forward its clients")
