"""A FILE_LOG from cluster version 5 or earlier belongs to no table. Its next load must adopt it if it matches, and give 55000 if that cannot be shown.

Promise: docs/loading.md: "no file is doubled or missed". Such a log is staged by RESET after each load,
and an entry from before version 4 by clearing its `storages`.
"""

import tempfile
from pathlib import Path

import rig

CREATE = """CREATE TABLE {0} (day int) PARTITION BY RANGE (day); CREATE TABLE {0}_0 PARTITION OF {0} FOR VALUES FROM (0) TO (10)"""
OLDER = "UPDATE {0}_files SET storages = NULL; "
MATCHING = [
    "SELECT",
    "ALTER TABLE {0} SPLIT PARTITION FOR (1) AT (5); ALTER TABLE {0} SET WITH (reorganize = true)",
    "ALTER TABLE {0} DETACH PARTITION {0}_0; ALTER TABLE {0} ATTACH PARTITION {0}_0 DEFAULT",
    "TRUNCATE {0}; UPDATE {0}_files SET storages = ''",
]
LOSING = ["TRUNCATE {0}; INSERT INTO {0} VALUES (5)", "TRUNCATE {0}_0", "ALTER TABLE {0} DETACH PARTITION {0}_0", f"DROP TABLE {{0}}; {CREATE}; INSERT INTO {{0}} VALUES (5)"]
COPIED = [f"CREATE TABLE kept {how} {{0}}_files; DROP TABLE {{0}}_files; ALTER TABLE kept RENAME TO {{0}}_files" for how in ("CLONE", "AS TABLE")]
COPIED += [f"{before}; {COPIED[0]}; {after}" for before, after in [("UPDATE {0}_files SET storages = ''", "SELECT"), ("SELECT", "DELETE FROM {0}_files")]]
COPIED += ["CREATE TABLE kept AS TABLE {0}_files; TRUNCATE {0}_files; INSERT INTO {0}_files TABLE kept; DROP TABLE kept"]
CHANGES = MATCHING + LOSING + [OLDER + change for change in LOSING] + COPIED + ["ALTER TABLE {0}_files DROP storages"]


def load(table, days=1, log=None):
    return rig.attempt(db, f"COPY {table} FROM '{days}.csv' (FORMAT csv, FILE_LOG {log or f'{table}_files'})")


def load_as_of_old(table, days=1):
    outcome = load(table, days)
    db.execute(f"ALTER TABLE {table}_files RESET (file_log_of)")
    return outcome


def expect(what, found, wanted):
    if found != wanted:
        wrong.append(f"{what} gave {found}, and not {wanted}")


def restore(*tables):
    for table in tables:
        db.execute(f"DROP TABLE {table}")
        cluster.command("restore", "--from", archive, "--at", moment, "--table", table).check_returncode()


wrong = []
with tempfile.TemporaryDirectory() as folder:
    files, archive = Path(folder, "files"), f"{folder}/archive"
    files.mkdir()
    for day in 1, 2:
        (files / f"{day}.csv").write_text(f"{day}\n")
    with rig.Cluster("--archive", archive, "--load-folder", files, hosts=3, segments_per_host=1) as cluster:
        db = cluster.connect()
        changes = {f"t{number}": change for number, change in enumerate(CHANGES)}
        for table, change in changes.items():
            db.execute(CREATE.format(table))
            expect("the first load", load_as_of_old(table), "COPY 1")
            db.execute(change.format(table))
            expect(f"at first, {change}", load_as_of_old(table), "COPY 0" if change in MATCHING else "55000")

        restored = ["rows_alone", "log_alone", "again"]
        for table in *restored, "early":
            db.execute(CREATE.format(table))
            load_as_of_old(table)
        db.execute("UPDATE log_alone_files SET storages = ''")
        [(moment,)] = db.execute("SELECT clock_timestamp()::text")
        expect("the second loads", [load_as_of_old(table, 2) for table in restored], ["COPY 1"] * 3)
        cluster.command("backup").check_returncode()
        restore("rows_alone", "log_alone_files", "again", "again_files")
        db.execute("UPDATE again_files SET storages = '', loaded_at = now()")
        expect("a log that was vouched for", load_as_of_old("again", "*"), "COPY 1")
        restore("again_files")
        expect("restores", [load(table, 2) for table in restored], ["55000"] * 3)
        for table, change in changes.items():
            if change not in MATCHING:
                expect(change, [load(table, days) for days in (1, 2)], ["55000"] * 2)
                db.execute(f"ALTER TABLE {table}_files SET (file_log_of = 'public.{table}')")
            loaded = "COPY 1" if "DELETE" in change else "COPY 0"
            expect(f"after {change}, the log", [load(table), rig.attempt(db, f"TRUNCATE {table}_files")], [loaded, "2BP01"])

        # The log is adopted after the moment, and so goes with the table and does not come back with it.
        expect("an adoption", load("early", 2), "COPY 1")
        restore("early")
        expect("a restore from before the adoption", [load("early"), load("early_0", log="early_files")], ["55000"] * 2)
        db.execute(f"DROP TABLE early; CREATE TABLE early CLONE early FOR SYSTEM_TIME AS OF '{moment}'")
        expect("a clone from before the adoption", load("early"), "55000")
        cluster.command("restore", "--from", archive, "--at", moment, "--table", "early_files").check_returncode()
        db.execute("ALTER TABLE early_files SET (file_log_of = early)")
        expect("the log of that moment", [load("early", "*"), rig.attempt(db, "TABLE early ORDER BY 1")], ["COPY 1", [(1,), (2,)]])
rig.verdict(bool(wrong), "\n".join(wrong) or "each log was adopted or refused")
