"""A cluster has outlived the three hosts of its file. While it is stopped, empty machines are started under their names, without `--via`. They founded a second cluster.

They must found none, and take no write before or after the real cluster is back. That must come back with its rows.

Promise: docs/deploy.md: a retired host is "gone for good".
Cause: empty coordinators that heard nothing for five seconds founded a cluster.
"""

import shutil

import _machines
import psycopg
import rig


class Machines(_machines.Machines):
    def configure(self, text):
        super().configure(text)
        _machines.sh(rig.BINARY, "secrets", "--config", self.file, *(f"--also-named={_machines.address(name)}" for name in "def"), capture_output=True)


with Machines("abc", spare="def") as cluster:
    cluster.connect().execute("CREATE TABLE payment AS SELECT generate_series(1, 1000) AS id")
    for name in "def":
        cluster.start(name, "--join")
        assert cluster.attempt(f"SELECT gp_add_host('{name}', '{_machines.address(name)}', 5432, 0)") == [(True,)]
    for name in "abc":
        _machines.eventually(lambda: cluster.status("f").get("healthy"), 90)
        retired = cluster.command("retire", f"--host={name}", "--timeout=150", at="f", timeout=200)
        if retired.returncode:
            rig.undecided(f"{name} was not retired: {retired.stderr}")
    for name in "abcdef":
        cluster.stop(name)
    for name in "abc":
        disk = cluster.disk(name)
        assert _machines.eventually(lambda disk=disk: shutil.rmtree(disk, ignore_errors=True) or not disk.exists(), 30)
        cluster.start(name)
    if not _machines.eventually(lambda: "ledgerline init" in cluster.status("a").get("error", ""), 120):
        rig.verdict(True, f"the empty machines do not await the founding: {cluster.status('a')}")
    try:
        cluster.connect("a", connect_timeout=60)
        rig.verdict(True, "an empty machine let a client in")
    except psycopg.OperationalError as error:
        assert "the coordinator is unavailable" in str(error), error
    stray = "CREATE TABLE stray AS SELECT 1"
    outcomes = [cluster.attempt(stray)]

    for name in "def":
        cluster.start(name, "--join")
    if not _machines.eventually(lambda: cluster.attempt("SELECT count(*) FROM payment", on="def") == [(1000,)], 120):
        rig.verdict(True, "the real cluster has not come back with its rows")
    outcomes.append(cluster.attempt(stray))
    rig.verdict("SELECT 1" in outcomes, f"the real cluster has its rows, and a write to the empty machines gets {outcomes}")
