"""The file's three hosts are replaced by others and retired. Empty machines are then started under their names without `--via`, while the real cluster is cut off.
They founded an empty cluster, which acknowledged writes at the first DSN. The real one never had those.

They must wait for `ledgerline init`, and that must be refused once the real cluster can reach them, even if they have only just started.

Promise: an acknowledged write survives, and a cluster that cannot tell whether it has every commit waits.
Cause: empty coordinators that heard nothing for five seconds founded a cluster, since they saw just what the first ones saw.
"""

import shutil
import subprocess

import _machines
import rig


class Machines(_machines.Machines):
    def configure(self, text):
        super().configure(text)
        _machines.sh(rig.BINARY, "secrets", "--config", self.file, *(f"--also-named={_machines.address(name)}" for name in "def"), capture_output=True)


with Machines("abc", spare="def") as cluster:
    for name in "def":
        cluster.start(name, "--join")
        assert cluster.attempt(f"SELECT gp_add_host('{name}', '{_machines.address(name)}', 5432, 0)") == [(True,)]
    for name in "abc":
        _machines.eventually(lambda: cluster.status("f").get("healthy"), 90)
        retired = cluster.command("retire", f"--host={name}", "--timeout=150", at="f", timeout=200)
        if retired.returncode:
            rig.undecided(f"{name} was not retired: {retired.stderr}")

    for name in "def":
        cluster.cable(name, "down")

    def start_empty():
        for name in "abc":
            cluster.stop(name)
            disk = cluster.disk(name)
            assert _machines.eventually(lambda disk=disk: shutil.rmtree(disk, ignore_errors=True) or not disk.exists(), 30)
        for name in "abc":
            cluster.start(name)

    start_empty()
    write = "DROP TABLE IF EXISTS payment; CREATE TABLE payment AS SELECT 1 AS id"
    if _machines.eventually(lambda: cluster.attempt(write) == "DROP TABLE", 90):
        rig.verdict(True, "the empty machines took a write")
    assert "ledgerline init" in cluster.status("a")["error"]

    for name in "def":
        cluster.cable(name, "up")
    if not _machines.eventually(lambda: cluster.status("f").get("healthy") and (cluster.disk("a") / "layout").exists(), 120):
        rig.undecided("the cluster did not recover")
    start_empty()
    init = subprocess.run([rig.BINARY, "init", "--config", cluster.file], capture_output=True, text=True)
    rig.verdict("founded already" not in init.stderr, f"the empty machines took no write, and init says {init.stdout}{init.stderr}")
