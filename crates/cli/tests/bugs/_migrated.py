"""A cluster whose history was made at version 4, by releases/crashed/only-version-4.sql, and which was then migrated."""

import subprocess
from pathlib import Path

import rig


class Cluster(rig.Cluster):
    def up(self):
        subprocess.run(["tar", "-xJf", Path(__file__).parents[1] / "releases/crashed/0.3/cluster.tar.xz", "-C", self.dir], check=True)
        self.options = []
        self.command("raise-version").check_returncode()
        super().up()

    def seen_after_undrop(self, schema):
        """What a role that its policy allows only row 1 sees of the table `fee`, or the SQLSTATE of UNDROP."""
        db = self.connect()
        db.execute(f"SET search_path = {schema}")
        outcome = rig.attempt(db, "UNDROP TABLE fee; GRANT SELECT ON fee, allowed TO outsider")
        if outcome[0].isdigit():
            return outcome
        db.execute("SET ROLE outsider")
        return rig.attempt(db, "TABLE fee")
