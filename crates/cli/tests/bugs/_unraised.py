"""A cluster that release 0.3 made, which this build runs at cluster version 4."""

import subprocess
from pathlib import Path

import rig


class Cluster(rig.Cluster):
    def up(self):
        subprocess.run(["tar", "-xJf", Path(__file__).parents[1] / "releases/0.3/cluster.tar.xz", "-C", self.dir], check=True)
        self.options = []
        super().up()

    def raise_version(self):
        if not rig.processes.wait_for(lambda: self.command("raise-version").returncode == 0, 120, every=0.5):
            rig.undecided("the version was not raised")
