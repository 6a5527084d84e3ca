"""A feed with a FILE_LOG runs after each of many changes to its table, which come in a seeded order.

After each, the load must succeed, and the table must have each file's rows exactly once. SEED chooses another order.

Promise: docs/loading.md: "no file is doubled or missed".
"""

import os
import random
import tempfile
from pathlib import Path

import rig

SEED = int(os.environ.get("SEED", "1"))
LOAD = "COPY {} FROM 'feed' (FORMAT csv, FILE_LOG '{}')"


class Feed:
    """The log begins in the schema east. The table moves, and the search path follows it."""

    def __init__(self, cluster, folder, archive):
        self.cluster, self.folder, self.archive = cluster, folder, archive
        self.db, self.random = cluster.connect(), random.Random(SEED)
        self.schema, self.table, self.rows, self.top = "east", "scan", [], 100
        self.db.execute("CREATE SCHEMA east; CREATE SCHEMA west; SET search_path = east")
        self.db.execute("CREATE TABLE scan (file int, day int) DISTRIBUTED BY (file) PARTITION BY RANGE (day) (START (0) END (200) EVERY (100))")

    def run(self, sql):
        self.db.execute(sql.format(self.table))

    def load(self):
        """Adds a file and loads the folder."""
        number = len(self.rows)
        rows = [(number, day) for day in self.random.choice([[1], [101], [1, 99, 101]])]
        (self.folder / f"{number}.csv").write_text("".join(f"{number},{day}\n" for _, day in rows))
        self.rows += rows
        outcome = rig.attempt(self.db, LOAD.format(self.table, "files"))
        found = rig.attempt(self.db, f"SELECT file, day FROM {self.table} ORDER BY 1, 2")
        if not outcome.startswith("COPY") or found != self.rows:
            rig.verdict(True, f"seed {SEED}: after {done} the load gave {outcome}, and the table has {len(found)} rows of {len(self.rows)}")

    def moment_before_a_load(self):
        moment = self.db.execute("SELECT clock_timestamp()::text").fetchone()[0]
        self.load()
        return moment

    def restore(self):
        moment = self.moment_before_a_load()
        self.cluster.command("backup").check_returncode()
        self.run("DROP TABLE {}")
        self.cluster.command("restore", "--from", self.archive, "--at", moment, "--table", f"{self.schema}.{self.table}").check_returncode()

    def rename(self):
        self.run("ALTER TABLE {0} RENAME TO {0}s")
        self.table += "s"

    def move(self):
        self.schema = "west" if self.schema == "east" else "east"
        self.run(f"ALTER TABLE {{}} SET SCHEMA {self.schema}; SET search_path = {self.schema}")

    def rewrite(self):
        self.run("ALTER TABLE {} ALTER file TYPE bigint USING file + 0")

    def split(self):
        self.top -= 10
        self.run(f"ALTER TABLE {{}} SPLIT PARTITION FOR (1) AT ({self.top})")

    def exchange_and_back(self):
        self.run("CREATE TABLE spare (LIKE {})")
        for _ in range(2):
            self.run("ALTER TABLE {} EXCHANGE PARTITION FOR (101) WITH TABLE spare")
        self.run("DROP TABLE spare")

    def undrop(self):
        self.run("DROP TABLE {}")
        self.run("UNDROP TABLE {}")

    def roll_back(self):
        self.run("BEGIN; TRUNCATE {}; ROLLBACK")

    def grow(self):
        self.cluster.command("up", "--detach", "--hosts=4").check_returncode()
        self.cluster.command("rebalance").check_returncode()

    def truncate(self):
        self.run("TRUNCATE {}")

    def clone_the_past(self):
        moment = self.moment_before_a_load()
        self.run("DROP TABLE {}")
        self.run(f"CREATE TABLE {{0}} CLONE {{0}} FOR SYSTEM_TIME AS OF '{moment}'")


CHANGES = [Feed.rename, Feed.move, Feed.rewrite, Feed.split, Feed.exchange_and_back, Feed.undrop, Feed.roll_back, Feed.restore, Feed.truncate, Feed.clone_the_past]
done = []
with tempfile.TemporaryDirectory() as folder:
    archive, loads = f"{folder}/archive", Path(folder, "loads")
    (loads / "feed").mkdir(parents=True)
    with rig.Cluster("--archive", archive, "--load-folder", loads, hosts=3, segments_per_host=1) as cluster:
        feed = Feed(cluster, loads / "feed", archive)
        changes = [*2 * CHANGES, Feed.grow]
        feed.random.shuffle(changes)
        feed.load()
        for change in changes:
            done.append(change.__name__)
            change(feed)
            feed.load()
        rig.verdict(False, f"each of {len(feed.rows)} rows came once through {len(changes)} changes")
