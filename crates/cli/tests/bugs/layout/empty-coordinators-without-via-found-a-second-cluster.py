"""The file's three hosts are replaced by others and retired. Empty machines are then started under their names without `--via`, while the real cluster is cut off.
They found an empty cluster, which acknowledges writes at the first DSN. The real one never has those.

Promise: an acknowledged write survives, and a cluster that cannot tell whether it has every commit waits. docs/deploy.md admits the fault.
Cause: crates/cli/src/host/discovery.rs: empty coordinators that hear nothing for five seconds see just what the first ones saw at the founding.
Control: with CONTROL=1 they are given `--via`, and take no write in 90 s.
"""

import os
import shutil

import _machines
import rig

FLAGS = [f"--via={_machines.address('d')}:5432"] if "CONTROL" in os.environ else []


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
    for name in "abc":
        cluster.stop(name)
        disk = cluster.disk(name)
        assert _machines.eventually(lambda disk=disk: shutil.rmtree(disk, ignore_errors=True) or not disk.exists(), 30)
    for name in "abc":
        cluster.start(name, *FLAGS)
    write = "DROP TABLE IF EXISTS payment; CREATE TABLE payment AS SELECT 1 AS id"
    has_written = _machines.eventually(lambda: cluster.attempt(write) == "DROP TABLE", 90)
    rig.verdict(has_written, f"the empty machines {'took a' if has_written else 'took no'} write")
