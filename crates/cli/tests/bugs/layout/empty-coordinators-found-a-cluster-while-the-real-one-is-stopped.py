"""A cluster has outlived the three hosts of its file. While it is stopped, empty machines are started under their names, without `--via`. They found a second cluster.
That goes on acknowledging writes at the first DSN even when the real one is back and tells them its layout.

The real cluster must come back with its rows, whatever the other does.

Promise: docs/deploy.md: a retired host is "gone for good".
Cause: crates/cli/src/host/discovery.rs: a host that has copies ignores an offered layout, and nothing that hosts exchange tells one founding from another.
"""

import shutil

import _machines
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
    if not _machines.eventually(lambda: cluster.status("a").get("healthy"), 120):
        rig.undecided("no second cluster was founded")
    session = cluster.connect()
    session.execute("CREATE TABLE stray AS SELECT 1")

    for name in "def":
        cluster.start(name, "--join")
    if not _machines.eventually(lambda: cluster.attempt("SELECT count(*) FROM payment", on="def") == [(1000,)], 120):
        rig.verdict(True, "the real cluster has not come back with its rows")
    has_stopped = _machines.eventually(lambda: "has retired" in str(cluster.attempt("INSERT INTO stray VALUES (2)")), 60)
    outcome = rig.attempt(session, "INSERT INTO stray VALUES (3)")
    rig.verdict(not has_stopped or outcome == "INSERT 0 1", f"the real cluster has its rows, and a session of the second one gets {outcome}")
