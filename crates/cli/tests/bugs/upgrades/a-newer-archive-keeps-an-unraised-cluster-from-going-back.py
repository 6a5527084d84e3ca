"""A cluster runs this build at version 4, and restores from or follows the archive of one at version 5, as a second site does once the first has been raised.
It logs definitions with fields of version 5. If it then goes back to the previous build, no coordinator can read its log, and the cluster has no leader.

Promise: docs/upgrading.md: going back "works from any point, because the new build writes only the old formats until you say otherwise".
Cause: `Archive::find` in crates/archive/src/sealed.rs checks an object's version against the build's, not the cluster's, and neither `Catalog::restored` nor
`Translation` takes out an index's `method` or a split's `restored_to`.
Control: with CONTROL=1 the index has the default method. PREVIOUS may name the build of release 0.3.0, which is then started on the folder.
"""

import os
import subprocess
import tempfile
from pathlib import Path

import rig


class Unraised(rig.Cluster):
    def up(self):
        subprocess.run(["tar", "-xJf", Path(__file__).parents[2] / "releases/0.3/cluster.tar.xz", "-C", self.dir], check=True)
        self.options = []
        super().up()


with (
    tempfile.TemporaryDirectory() as folder,
    Unraised() as second,
    rig.Cluster("--archive", f"{folder}/archive", hosts=3, segments_per_host=1, port=25000) as first,
):
    first.connect().execute(f"CREATE TABLE scanned (id int); CREATE INDEX ON scanned USING {'btree' if 'CONTROL' in os.environ else 'brin'} (id)")
    if first.command("backup").returncode or second.status()["version"] != 4:
        rig.undecided("there is no backup, or the cluster is not at version 4")
    second.command("restore", "--from", f"{folder}/archive", "--table", "scanned")
    stored = rig.attempt(second.connect(), "SELECT indexdef FROM pg_indexes WHERE tablename = 'scanned' AND indexdef LIKE '%brin%'")
    if "PREVIOUS" in os.environ:
        second.command("down")
        second.program = os.environ["PREVIOUS"]
        started = second.command("up", "--detach")
        rig.verdict(started.returncode, started.stderr or "the previous build serves")
    rig.verdict(stored, f"at version 4 it has stored these of version 5: {stored}")
