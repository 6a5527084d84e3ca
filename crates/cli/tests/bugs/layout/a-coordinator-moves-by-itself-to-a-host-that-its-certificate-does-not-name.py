"""`rebalance --config` and `retire` move a coordinator to a host that the certificate does not name, and `status` says that all is well.
Clients with `sslmode=verify-full` cannot use that coordinator. Adding the name is not enough, since a host reads its secrets only when it starts.
Both commands should be refused until some host could serve such clients, and should then choose that host.
"""

import subprocess

import _machines
import rig

with _machines.Machines("abcdef") as cluster:
    cluster.name_racks("ab", "cd", "ef")
    rebalance = ["rebalance", "--config", cluster.file]
    for words in (rebalance, ["retire", "--host", "b"]):
        outcome = cluster.command(*words)
        if f"on e, the certificate does not name {_machines.address('e')}" not in outcome.stderr:
            rig.verdict(True, f"{words[0]} says {outcome.stdout}{outcome.stderr}")
    assert cluster.status()["racks"] == {}
    assert cluster.status()["moving"] == []

    subprocess.run([rig.BINARY, "secrets", "--config", cluster.file, "--also-named", _machines.address("f")], check=True)
    cluster.stop("f")
    cluster.start("f")
    assert cluster.await_health()
    outcome = cluster.command(*rebalance)
    assert outcome.returncode == 0, outcome.stderr
    works = _machines.eventually(lambda: cluster.attempt("SELECT 1", on="f") == [(1,)], 30)
    rig.verdict(not works, f"a client of f gets {cluster.attempt('SELECT 1', on='f')}")
