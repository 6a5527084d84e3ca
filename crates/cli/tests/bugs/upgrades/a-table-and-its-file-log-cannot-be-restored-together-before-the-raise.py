"""On a cluster that runs this build at version 4, a table and its FILE_LOG are restored with the same --at. Every later load
then gives 55000, also after the raise, and says that rows are gone which are all there. Release 0.3.0 went on loading.

Promise: what worked goes on working until the raise (docs/formats.md). The changelog has this 55000 begin at the raise, and gives
"restore both with the same --at" as the way to avoid it.
Cause: below version 5, `Partition::name_as_restored_to` forgets the storage that the log's entries name, and records no moment instead.
Control: the same steps after the raise.
"""

import re
import tempfile
from pathlib import Path

import _unraised
import rig


def restore_both(cluster, files, archive, name):
    db = cluster.connect()
    load = f"COPY {name} FROM '{name}*.csv' (FORMAT csv, FILE_LOG {name}_files)"
    db.execute(f"CREATE TABLE {name} (n int)")
    (files / f"{name}1.csv").write_text("1\n")
    db.execute(load)
    moment = re.search(r"up to (\S+)", cluster.command("backup").stdout)[1]
    (files / f"{name}2.csv").write_text("2\n")
    db.execute(load)
    db.execute(f"DROP TABLE {name}, {name}_files")
    for table in name, f"{name}_files":
        cluster.command("restore", "--from", archive, "--at", moment, "--table", table).check_returncode()
    return rig.attempt(db, load), rig.attempt(db, f"TABLE {name} ORDER BY n")


with tempfile.TemporaryDirectory() as folder, _unraised.Cluster() as cluster:
    files, archive = Path(folder, "files"), f"{folder}/archive"
    files.mkdir()
    cluster.command("down").check_returncode()
    for config in cluster.dir.glob("**/cluster.toml"):
        config.write_text(f'load_folder = "{files}"\n' + re.sub(r"(?m)^load_folder.*\n", "", config.read_text()))
    rig.Cluster.up(cluster)
    cluster.command("archive set", "--to", archive).check_returncode()
    before = restore_both(cluster, files, archive, "early")
    cluster.raise_version()
    after = restore_both(cluster, files, archive, "later")
wanted = ("COPY 1", [(1,), (2,)])
if after != wanted:
    rig.undecided(f"after the raise: {after}")
rig.verdict(before != wanted, f"before the raise: {before}")
