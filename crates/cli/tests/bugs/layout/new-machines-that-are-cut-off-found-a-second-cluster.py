"""The file's three hosts are replaced by others. Empty machines are started under their names, and one under a new name.

The three found a second cluster that takes writes at the first DSN, and the fourth never finds the real one. Given `--via`, the three must wait even
while they are cut off from the cluster, and the fourth must join. Without it, the three must still hear of the cluster once they can reach it.

Promise: docs/deploy.md: a retired host is "gone for good", and hosts can be added to a running cluster.
Cause: crates/cli/src/host/discovery.rs: a host with an empty folder asked only the file's hosts for the layout.
"""

import shutil

import _machines
import rig

VIA = f"--via={_machines.address('d')}:5432"


class Machines(_machines.Machines):
    def configure(self, text):
        super().configure(text)
        _machines.sh(rig.BINARY, "secrets", "--config", self.file, *(f"--also-named={_machines.address(name)}" for name in "def"), capture_output=True)


with Machines("abc", spare="defg") as cluster:

    def add(name, *flags):
        cluster.start(name, *flags)
        assert cluster.attempt(f"SELECT gp_add_host('{name}', '{_machines.address(name)}', 5432, 0)", on="defabc") == [(True,)]

    def start_empty(*flags):
        for name in "abc":
            cluster.stop(name)
            disk = cluster.disk(name)
            assert _machines.eventually(lambda disk=disk: shutil.rmtree(disk, ignore_errors=True) or not disk.exists(), 30)
        for name in "abc":
            cluster.start(name, *flags)

    def founders():
        return [name for name in "abc" if any(cluster.disk(name).glob("coordinator-*"))]

    for name in "def":
        add(name, "--join")
    for name in "abc":
        _machines.eventually(lambda: cluster.status("f").get("healthy"), 90)
        retired = cluster.command("retire", f"--host={name}", "--timeout=150", at="f", timeout=200)
        if retired.returncode:
            rig.undecided(f"{name} was not retired: {retired.stderr}")

    start_empty()
    if not _machines.eventually(lambda: all((cluster.disk(name) / "layout").exists() for name in "abc"), 60):
        rig.verdict(True, f"the empty hosts have not heard of the cluster, and {founders()} have founded another")

    for name in "def":
        cluster.cable(name, "down")
    start_empty(VIA)
    if _machines.eventually(founders, 8):
        rig.verdict(True, f"{founders()} have founded a cluster while they were cut off")
    for name in "def":
        cluster.cable(name, "up")
    if not _machines.eventually(lambda: cluster.status("f").get("healthy") and cluster.attempt("SELECT 1", on="def") == [(1,)], 120):
        rig.undecided("the cluster did not recover")
    for name in "abc":
        cluster.stop(name)
    add("g", VIA)
    has_joined = _machines.eventually(lambda: cluster.status("g").get("healthy"), 90)
    rig.verdict(not has_joined, f"the added host has joined: {has_joined}")
