"""However a table has lost its FILE_LOG, its next load must give 55000, change nothing, and hint at SQL after which the load works.

Promise: docs/loading.md: "A load begins an empty log only for an empty table."
"""

import tempfile
from pathlib import Path

import psycopg
import rig

PARTITIONS = "PARTITION BY LIST (day); CREATE TABLE one PARTITION OF scan FOR VALUES IN (1); CREATE TABLE two PARTITION OF scan FOR VALUES IN (2)"
DROP_LOG = "ALTER TABLE files RESET (file_log_of); DROP TABLE files"
wrong = []


def load(day, table="scan"):
    """The tag, or the error's SQLSTATE and the SQL in its hint."""
    try:
        return loader.execute(f"COPY {table} FROM '{day}.csv' (FORMAT csv, FILE_LOG files)").statusmessage, None
    except psycopg.Error as error:
        return error.sqlstate, (error.diag.message_hint or "").partition("run: ")[2]


def begin(partitions=""):
    db.execute(f"DROP SCHEMA public CASCADE; CREATE SCHEMA public; GRANT ALL ON SCHEMA public TO PUBLIC; CREATE TABLE scan (day int) {partitions}")
    db.execute("GRANT INSERT ON ALL TABLES IN SCHEMA public TO loader")


def is_refused_until_vouched_for(case, table="scan"):
    tables = "SELECT relname FROM pg_class WHERE relnamespace = 'public'::regnamespace ORDER BY 1"
    before = rig.attempt(db, tables)
    outcome, remedy = load(1, table)
    if outcome != "55000" or rig.attempt(db, tables) != before:
        wrong.append(f"after {case}, the load gave {outcome} and left {rig.attempt(db, tables)}")
        return
    db.execute(remedy)
    if (later := [load(1, table)[0], load(1, table)[0]]) != ["COPY 1", "COPY 0"]:
        wrong.append(f"after {case} and {remedy}, the loads gave {later}")


with tempfile.TemporaryDirectory() as folder, rig.Cluster("--load-folder", folder, hosts=3, segments_per_host=1) as cluster:
    for day in 1, 2:
        Path(folder, f"{day}.csv").write_text(f"{day}\n")
    db, loader = cluster.connect(), cluster.connect()
    db.execute("CREATE ROLE loader IN ROLE pg_read_server_files")
    loader.execute("SET SESSION AUTHORIZATION loader")
    for loss in DROP_LOG, "ALTER TABLE files RENAME TO kept", "ALTER TABLE files RESET (file_log_of); DELETE FROM files":
        begin()
        if load(1)[0] != "COPY 1":
            rig.undecided("the first load failed")
        db.execute(loss)
        is_refused_until_vouched_for(loss)

    # A new partition may begin a log, which must not then stand for the older ones.
    begin(PARTITIONS)
    load(1, "one")
    db.execute(DROP_LOG)
    if (outcome := load(2, "two")[0]) != "COPY 1":
        wrong.append(f"an empty partition gave {outcome}")
    is_refused_until_vouched_for("the loss of a shared log", "one")
    if rig.attempt(loader, "SELECT current_user") != [("loader",)] or rig.attempt(loader, "TABLE scan") != "42501":
        wrong.append("the loader has gained rights")
rig.verdict(bool(wrong), "\n".join(wrong) or "each new log was refused until the owner vouched for it")
