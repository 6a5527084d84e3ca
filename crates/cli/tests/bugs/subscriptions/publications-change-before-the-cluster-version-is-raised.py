"""Version 6 cannot store a backlog of former publications. A change of them must wait for it, or be refused, and lose nothing."""

import subprocess
from pathlib import Path

import rig
from _subscriptions import Pair, publisher


class Released(rig.Cluster):
    def up(self):
        subprocess.run(["tar", "-xJf", Path(__file__).parents[2] / "releases/0.5/cluster.tar.xz", "-C", self.dir], check=True)
        self.options = []
        super().up()


with Released() as cluster, publisher(15) as source:
    pair = Pair(source, cluster, 15)
    pair.both("CREATE TABLE t (n int)")
    pair.there.execute("INSERT INTO t VALUES (1); CREATE PUBLICATION p FOR TABLE t")
    pair.subscribe("t")
    slow = pair.connect_there(autocommit=False)
    slow.execute("INSERT INTO t VALUES (2)")
    pair.there.execute("CREATE PUBLICATION q FOR TABLE t")
    pair.alter_beside("SET PUBLICATION q", slow)
    pair.there.execute("DROP PUBLICATION p; INSERT INTO t VALUES (3)")
    pair.check_equal("t")

    pair.there.execute("DROP TABLE t; CREATE TABLE t AS SELECT 4 AS n; ALTER PUBLICATION q ADD TABLE t")
    pair.alter("REFRESH PUBLICATION")
    pair.check_stops("55000", "earlier copy")
    pair.here.execute("TRUNCATE t; ALTER SUBSCRIPTION s ENABLE")
    pair.check_equal("t")

    pair.alter("DISABLE")
    pair.there.execute("INSERT INTO t VALUES (5)")
    pair.there.execute("CREATE PUBLICATION r FOR TABLE t")
    pair.check(rig.attempt(pair.here, "ALTER SUBSCRIPTION s SET PUBLICATION r") == "55000", "it is refused while disabled")
    cluster.command("raise-version").check_returncode()
    pair.alter("SET PUBLICATION r")
    pair.alter("ENABLE")
    pair.check_equal("t")
    rig.verdict(False, "every check has held")
