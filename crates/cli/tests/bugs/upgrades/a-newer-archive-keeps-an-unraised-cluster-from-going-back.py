"""A cluster runs this build at version 5, and restores from or follows the archive of one at version 6, as a second site does once the first has been raised.
One field of version 6 in that catalog has its coordinators act as if they had been raised, though `status` says 5. They write the new formats and refuse the previous
build as a peer, so its `upgrade` says that the cluster has no leader.

Promise: docs/upgrading.md: going back "works from any point, because the new build writes only the old formats until you say otherwise".
Cause: decoding a field that is marked `since` calls `version::activate`, in crates/model/src/codec/declare.rs. It does so even for what `Archive::find` reads of
another cluster, and the standbys then meet the field in the log.
Control: with CONTROL=1 nobody is granted HISTORY. PREVIOUS may name the build of release 0.4.0, which is then asked to take the cluster back.
"""

import os
import subprocess
import tempfile
from pathlib import Path

import rig


class Unraised(rig.Cluster):
    def up(self):
        subprocess.run(["tar", "-xJf", Path(__file__).parents[2] / "releases/0.4/cluster.tar.xz", "-C", self.dir], check=True)
        self.options = []
        super().up()


with (
    tempfile.TemporaryDirectory() as folder,
    Unraised() as second,
    rig.Cluster("--archive", f"{folder}/archive", hosts=3, segments_per_host=1, port=25000) as first,
):
    first.connect().execute("CREATE TABLE scanned (id int); CREATE VIEW seen AS TABLE scanned")
    if "CONTROL" not in os.environ:
        first.connect().execute("GRANT HISTORY ON seen TO PUBLIC")
    if first.command("backup").returncode or second.status()["version"] != 5:
        rig.undecided("there is no backup, or the cluster is not at version 5")
    second.command("restore", "--from", f"{folder}/archive", "--table", "scanned")
    if "PREVIOUS" in os.environ:
        second.program = os.environ["PREVIOUS"]
        went_back = second.command("upgrade")
        rig.verdict(went_back.returncode, went_back.stderr or "the previous build serves")
    second.connect().execute("CREATE VIEW lent AS SELECT 1")
    outcomes = [rig.attempt(second.connect(on=host), "GRANT HISTORY ON lent TO PUBLIC") for host in ("h0", "h1", "h2")]
    rig.verdict(outcomes != ["55000"] * 3, f"at version {second.status()['version']}, a statement of version 6 gave {outcomes}")
