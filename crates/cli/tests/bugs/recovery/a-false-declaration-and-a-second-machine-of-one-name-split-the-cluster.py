"""Two coordinators' hosts are cut off together, and go on serving. Beside the third, an operator who takes them for dead starts an empty machine under the name and address of one, and declares the other lost.

The declaration must be refused, since one log of three would make a majority. Both sides went on to confirm commits.
"""

import subprocess

import _machines
import rig
from _machines import address, eventually, sh

with _machines.Machines("abc", spare="d") as machines:
    sh("sh", "-c", "ip link add far type bridge && ip link set far up && ip link set to-c master far && ip link set to-d master far")
    sh(*machines.on("d"), "sh", "-c", f"ip addr flush eth0 && ip addr add {address('b')}/24 dev eth0")
    sh(*machines.on("c"), "ip", "neigh", "flush", "all")
    words = [rig.BINARY, "host", "--config", machines.file, "--name", "b", "--dir", machines.disk("d")]
    machines.hosts["d"] = subprocess.Popen([*machines.on("d"), *words], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    log = machines.disk("d") / "logs/coordinator-1.log"
    if not eventually(lambda: log.exists() and "waiting for the coordinator on a" in log.read_text(), 120):
        rig.undecided("the empty coordinator does not wait")
    declared = machines.command("declare-lost", "--host", "a", at="c")
    is_refused = "has no log" in declared.stderr
    near = eventually(lambda: machines.attempt("CREATE OR REPLACE VIEW near AS SELECT 1", on="ab") == "CREATE VIEW", 120)
    rig.verdict(not (is_refused and near), f"the declaration gave: {declared.stdout}{declared.stderr}; the other side goes on: {near}")
