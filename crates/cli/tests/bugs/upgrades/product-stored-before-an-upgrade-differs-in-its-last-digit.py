"""A cost that was stored before the cluster version was raised differs in its 38th digit from the same cost computed afterwards.
Cause: below version 3 each step is rounded to 38 digits, and from then on it is exact (crates/expr/src/numeric/short_results.rs).
"""

import subprocess
import time
from pathlib import Path

import rig

STORE = """
    CREATE VIEW costed AS SELECT i, (1 + i / 100.0) / 7.3 * (1 - i % 23 / 300.0) * 8.7 AS cost FROM generate_series(1, 1000) i;
    CREATE TABLE billed AS SELECT * FROM costed
"""
COMPARE = "SELECT count(*) FROM billed b JOIN costed c USING (i) WHERE b.cost <> c.cost"
IS_EXACT = "SELECT scale((1.0 / 3) * (1.0 / 3)) = 40"


class Upgraded(rig.Cluster):
    def up(self):
        subprocess.run(["tar", "-xJf", Path(__file__).parents[1] / "upgrades/_release-0.1.tar.xz", "-C", self.dir], check=True)
        self.options = []
        super().up()


with Upgraded() as cluster:
    db = cluster.connect()
    db.execute(STORE)
    deadline = time.monotonic() + 90
    while cluster.command("raise-version").returncode or rig.attempt(db, IS_EXACT) != [(True,)]:
        if time.monotonic() > deadline:
            rig.undecided("the version was not raised")
        time.sleep(0.5)
    [(differing,)] = db.execute(COMPARE).fetchall()
    rig.verdict(differing, f"{differing} of 1,000 stored costs differ from those computed afresh")
