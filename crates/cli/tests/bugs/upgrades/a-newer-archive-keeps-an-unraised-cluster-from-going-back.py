"""A cluster runs this build at the version before its newest, and restores from the archive of one that has been raised, as a second site might.
Its coordinators then acted as if they had been raised too, wrote the new formats, and refused the previous build as a peer.

Promise: docs/upgrading.md: going back "works from any point until you run `raise-version`".
The restore must be refused for its version, and so must a second, which shows that the first raised nobody. Control: it works after the raise.
PREVIOUS may name the build of release 0.5.0, which is then asked to take the cluster back.
"""

import os
import subprocess
import tempfile
from pathlib import Path

import rig


class Unraised(rig.Cluster):
    def up(self):
        subprocess.run(["tar", "-xJf", Path(__file__).parents[2] / "releases/0.5/cluster.tar.xz", "-C", self.dir], check=True)
        self.options = []
        super().up()


with (
    tempfile.TemporaryDirectory() as folder,
    Unraised() as second,
    rig.Cluster("--archive", f"{folder}/archive", hosts=3, segments_per_host=1, port=25000) as first,
):
    first.connect().execute("CREATE TABLE scanned (id int); CREATE VIEW seen AS TABLE scanned; GRANT HISTORY ON seen TO PUBLIC")
    if first.command("backup").returncode or second.status()["version"] != first.status()["version"] - 1:
        rig.undecided("there is no backup, or the clusters are not one version apart")

    def restore():
        return second.command("restore", "--from", f"{folder}/archive", "--table", "scanned")

    outcomes = [restore() for _ in range(2)]
    if "PREVIOUS" in os.environ:
        second.program = os.environ["PREVIOUS"]
        went_back = second.command("upgrade")
        rig.verdict(went_back.returncode, went_back.stderr or "the previous build serves")
    if not all("needs cluster version" in outcome.stderr for outcome in outcomes):
        rig.verdict(True, f"the archive was read before the raise: {outcomes}")
    if second.command("raise-version").returncode or restore().returncode:
        rig.undecided("the table cannot be restored after the raise either")
    rig.verdict(False, "the restore was refused until the raise")
