"""Below cluster version 3, some results under 1e-22 were shown with wrong or missing digits, where most fail with 22003.
Cause: in 38 places, what has underflowed looks like what is left when long values cancel (crates/expr/src/numeric/underflow.rs).
"""

import subprocess
from pathlib import Path

import rig

TINY = [
    "SELECT sum(exp(-x) + 0 * random()::numeric)::text FROM t",
    "SELECT max(1e-20 / (x * 1e25))::text, max(x - 1) FROM t",
    "SELECT ((1e-12 / x * (x / 7)) ^ 2)::text FROM t",
]


class NotRaised(rig.Cluster):
    def up(self):
        subprocess.run(["tar", "-xJf", Path(__file__).parents[1] / "upgrades/_release-0.1.tar.xz", "-C", self.dir], check=True)
        self.options = []
        super().up()


with NotRaised() as cluster:
    db = cluster.connect()
    db.execute("CREATE TABLE t AS SELECT g * 1.5::numeric AS x FROM generate_series(70, 90) g")
    answers = {sql: rig.attempt(db, sql) for sql in TINY}
    # PostgreSQL gives each of them more than 38 places.
    wrong = [f"{sql}: {rows[0][0]}" for sql, rows in answers.items() if rows != "22003" and len(rows[0][0]) <= len("0.") + 38]
    rig.verdict(wrong, "\n".join([f"{len(wrong)} of {len(TINY)} have lost digits", *wrong]))
