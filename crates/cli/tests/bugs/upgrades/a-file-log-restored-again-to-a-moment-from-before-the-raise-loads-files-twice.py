"""At cluster version 4, a table and its FILE_LOG are restored together, and a file is loaded. The log alone is then restored to the same moment,
before or after the raise. That file is loaded twice.

Promise: docs/loading.md: after a restore of the log alone, "every file that it lacks gives `55000`".
Cause: below version 5, `mark_as_loaded` in crates/session/src/session/loaded_rows.rs records nothing, so the two still seem to share their restore.
Control: all steps after the raise.
"""

import re
import tempfile
from pathlib import Path

import _unraised
import rig


def load(table):
    return rig.attempt(db, f"COPY {table} FROM '*.csv' (FORMAT csv, FILE_LOG {table}_files)")


def restore(table, moment):
    db.execute(f"DROP TABLE {table}")
    cluster.command("restore", "--from", archive, "--at", moment, "--table", table).check_returncode()


def restore_both_and_load(table):
    db.execute(f"CREATE TABLE {table} (day int); INSERT INTO {table} VALUES (0)")
    db.execute(f"COPY {table} FROM '1.csv' (FORMAT csv, FILE_LOG {table}_files)")
    moment = re.search(r"up to (\S+)", cluster.command("backup").stdout)[1]
    restore(table, moment)
    restore(f"{table}_files", moment)
    if (loaded := load(table)) != "COPY 1":
        rig.undecided(f"the load after the restore gave {loaded}")
    return moment


def load_after_lone_restore(table, moment):
    restore(f"{table}_files", moment)
    return load(table)


with tempfile.TemporaryDirectory() as folder, _unraised.Cluster() as cluster:
    files, archive = Path(folder, "files"), f"{folder}/archive"
    files.mkdir()
    for day in 1, 2:
        (files / f"{day}.csv").write_text(f"{day}\n")
    cluster.command("down").check_returncode()
    for config in cluster.dir.glob("**/cluster.toml"):
        config.write_text(f'load_folder = "{files}"\n' + re.sub(r"(?m)^load_folder.*\n", "", config.read_text()))
    rig.Cluster.up(cluster)
    cluster.command("archive set", "--to", archive).check_returncode()
    db = cluster.connect()
    seen = [load_after_lone_restore("early", restore_both_and_load("early"))]
    moment = restore_both_and_load("across")
    cluster.raise_version()
    seen.append(load_after_lone_restore("across", moment))
    if (control := load_after_lone_restore("later", restore_both_and_load("later"))) != "55000":
        rig.undecided(f"the control gave {control}")
    rig.verdict("COPY 1" in seen, f"the second loads gave {seen}")
