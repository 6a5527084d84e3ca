"""A cluster has outlived the three hosts of its file. Empty machines are started under those names while it is out of reach, and `init` is run.

When the network heals, the second cluster must stop and say why, until an operator lets it go on. Both went on confirming writes.
"""

import shutil
import subprocess

import _machines
import _moves
import rig


class Machines(_machines.Machines):
    def configure(self, text):
        super().configure(text)
        _machines.sh(rig.BINARY, "secrets", "--config", self.file, *(f"--also-named={_machines.address(name)}" for name in "def"), capture_output=True)


def replace_and_init():
    running = [{"pid": pid} for name in "abc" for pid in cluster.pids(name)]
    for name in "abc":
        cluster.stop(name)
    _moves.await_exit(running)
    for name in "abc":
        shutil.rmtree(cluster.disk(name))
        cluster.start(name)
    return subprocess.run([rig.BINARY, "init", "--config", cluster.file], capture_output=True).returncode == 0


with Machines("abc", spare="def") as cluster:
    cluster.attempt("CREATE TABLE payment (id int)")
    for name in "def":
        cluster.start(name, "--join")
        cluster.attempt(f"SELECT gp_add_host('{name}', '{_machines.address(name)}', 5432, 0)", on="defabc")
    for name in "abc":
        _machines.eventually(lambda: cluster.status("f").get("healthy"), 90)
        if (retired := cluster.command("retire", f"--host={name}", "--timeout=150", at="f", timeout=200)).returncode:
            rig.undecided(f"{name} was not retired: {retired.stderr}")
    for name in "def":
        cluster.cable(name, "down")
    if not replace_and_init():
        rig.undecided("init was refused")
    cluster.attempt("CREATE TABLE payment (id int)")
    for name in "def":
        cluster.cable(name, "up")
    is_named = _machines.eventually(lambda: "another cluster" in cluster.status("a").get("error", ""), 120)
    write = "INSERT INTO payment VALUES (1)"
    is_stopped = cluster.attempt(write, on="abc") != "INSERT 0 1"
    first_goes_on = _machines.eventually(lambda: cluster.attempt(write, on="def") == "INSERT 0 1", 120)
    cluster.command("declare-lost", "--accept-loss", at="a")
    can_be_read = _machines.eventually(lambda: cluster.attempt("TABLE payment", on="abc") == [], 120)
    outcome = f"the second names the first: {is_named}, stops: {is_stopped}, and can be read by the operator's word: {can_be_read}; the first goes on: {first_goes_on}"
    rig.verdict(not (is_named and is_stopped and first_goes_on and can_be_read), outcome)
