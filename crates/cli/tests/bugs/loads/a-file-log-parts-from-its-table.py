"""Whatever empties, drops or copies a table must take its FILE_LOG along, and must refuse the log alone. Otherwise a later load skips or doubles files.

Promise: docs/loading.md, "A load that commits as it goes".
"""

import tempfile
from pathlib import Path

import rig

PARTITIONED = "(day int) PARTITION BY RANGE (day); CREATE TABLE low PARTITION OF scan FOR VALUES FROM (0) TO (2); CREATE TABLE high PARTITION OF scan DEFAULT"
wrong = []


def expect(sql, wanted):
    if (found := rig.attempt(db, sql)) != wanted:
        wrong.append(f"{case}: {sql} gave {found}, and not {wanted}")


def load(days, wanted, table="scan", log="scan_files"):
    expect(f"COPY {table} FROM '{days}.csv' (FORMAT csv, FILE_LOG '{log}')", wanted)


def is_whole(rows, table="scan"):
    """A load of all the files adds so many rows, and the table then has each once."""
    load("*", f"COPY {rows}", table)
    expect(f"TABLE {table} ORDER BY 1", [(1,), (2,), (3,)])


def begin(name, definition="(day int)"):
    """Loads the first file and then the second. Returns the moment between them."""
    global case
    case = name
    db.execute(f"DROP SCHEMA public CASCADE; CREATE SCHEMA public; GRANT ALL ON SCHEMA public TO PUBLIC; CREATE TABLE scan {definition}")
    load(1, "COPY 1")
    [(moment,)] = db.execute("SELECT clock_timestamp()::text")
    load(2, "COPY 1")
    return moment


def restore(table, moment, *more):
    return cluster.command("restore", "--from", archive, "--at", moment, "--table", table, *more)


with tempfile.TemporaryDirectory() as folder:
    archive, loads = f"{folder}/archive", Path(folder, "loads")
    loads.mkdir()
    for day in 1, 2, 3:
        (loads / f"{day}.csv").write_text(f"{day}\n")
    with rig.Cluster("--archive", archive, "--load-folder", loads, hosts=3, segments_per_host=1) as cluster:
        db = cluster.connect()
        begin("a log in a closed schema")
        db.execute("CREATE ROLE keeper; CREATE ROLE peeker; CREATE SCHEMA closed; ALTER TABLE scan OWNER TO keeper")
        db.execute("GRANT SELECT ON scan_files TO peeker; ALTER TABLE scan_files SET SCHEMA closed")
        db.execute("DROP TABLE scan")
        db.execute("UNDROP TABLE scan")
        expect("SELECT has_table_privilege('peeker', 'public.scan_files', 'SELECT')", [(False,)])
        is_whole(1)

        moment = begin("the log alone")
        db.execute("CREATE TABLE logs (LIKE scan_files) PARTITION BY LIST (host); CREATE SCHEMA apart")
        for alone in ["TRUNCATE {}", "DROP TABLE {} CASCADE", "CREATE TABLE kept CLONE {}", "ALTER TABLE logs ATTACH PARTITION {} DEFAULT"]:
            expect(alone.format("scan_files"), "2BP01")
        expect(f"CREATE TABLE kept CLONE scan_files FOR SYSTEM_TIME AS OF '{moment}'", "2BP01")
        expect("ALTER TABLE scan_files SET SCHEMA apart; DROP SCHEMA apart CASCADE", "2BP01")
        db.execute("BEGIN; TRUNCATE scan; ROLLBACK")
        is_whole(1)
        db.execute("CREATE TABLE other (day int)")
        load(1, "55000", "other")
        db.execute("DELETE FROM scan")
        load("*", "COPY 0")
        db.execute("TRUNCATE scan")
        is_whole(3)
        db.execute("TRUNCATE scan_files, scan")
        is_whole(3)
        db.execute("DROP TABLE scan")
        expect("UNDROP TABLE scan_files", "2BP01")
        db.execute("UNDROP TABLE scan")
        is_whole(0)
        expect("DROP TABLE scan_files", "2BP01")
        db.execute("DROP TABLE scan; CREATE TABLE scan (day int)")
        is_whole(3)
        db.execute("ALTER TABLE scan RENAME TO later; UNDROP TABLE scan")
        is_whole(0)

        for definition in "(day int)", PARTITIONED:
            moment = begin("clones", definition)
            db.execute(f"CREATE TABLE twin CLONE scan; CREATE TABLE early CLONE scan FOR SYSTEM_TIME AS OF '{moment}'; CREATE TABLE again CLONE early")
            is_whole(1, "twin")
            is_whole(2, "early")
            is_whole(1)
            expect("SELECT count(*) FROM again_files", [(1,)])
            db.execute("DROP TABLE scan; ALTER TABLE again RENAME TO scan")
            is_whole(2)

        begin("a table that is rebuilt")
        db.execute("CREATE TABLE rebuilt AS TABLE scan; ALTER TABLE scan_files SET (file_log_of = rebuilt); DROP TABLE scan; ALTER TABLE rebuilt RENAME TO scan")
        is_whole(1)
        expect("ALTER TABLE scan SET (file_log_of = 'scan_files')", "42809")
        db.execute("CREATE ROLE ann; GRANT SELECT ON scan TO ann; SET ROLE ann; CREATE TABLE hers CLONE scan; CREATE TABLE bait (LIKE hers)")
        expect("TABLE hers_files", "42P01")
        expect("ALTER TABLE bait SET (file_log_of = 'scan')", "42501")
        db.execute("RESET ROLE; CREATE TABLE second CLONE hers")
        for table, log in ("hers", "hers_files"), ("second", "second_files"):
            load("*", "55000", table, log)
        db.execute("TRUNCATE second")
        load("*", "COPY 3", "second", "second_files")
        expect("ALTER TABLE scan_files RESET (file_log_of); DROP TABLE scan_files", "ALTER TABLE")

        load("*", "55000", "hers")
        db.execute("CREATE TABLE scan_files (LIKE second_files)")
        load("*", "55000", "hers")
        db.execute("ALTER TABLE scan_files SET (file_log_of = hers)")
        load("*", "COPY 3", "hers")

        begin("another role's log")
        db.execute("ALTER TABLE scan_files RESET (file_log_of); UPDATE scan_files SET storages = ''")
        db.execute("GRANT SELECT, INSERT, UPDATE, DELETE ON scan_files TO ann; GRANT pg_read_server_files TO ann; SET ROLE ann; CREATE TABLE hers (day int)")
        load(1, "55000", "hers")
        db.execute("UPDATE scan_files SET relname = 'public.hers'")
        load(1, "COPY 0", "hers")
        db.execute("UPDATE scan_files SET relname = 'public.scan'")
        db.execute("DROP TABLE hers; RESET ROLE")
        is_whole(1)

        begin("a log that is out of a reader's reach")
        db.execute("GRANT SELECT ON scan, scan_files TO ann; CREATE SCHEMA vault")
        [(moment,)] = db.execute("SELECT clock_timestamp()::text")
        past = f"FOR SYSTEM_TIME AS OF '{moment}'"
        dropping = "ALTER TABLE vault.scan_files SET SCHEMA public; ALTER TABLE scan_files RESET (file_log_of); DROP TABLE scan_files"
        changes = [("SELECT", ""), ("SELECT", past), ("ALTER TABLE scan_files SET SCHEMA vault", ""), ("SELECT", past), (dropping, past)]
        for number, (change, when) in enumerate(changes):
            db.execute(change)
            db.execute(f"SET ROLE ann; CREATE TABLE copy{number} CLONE scan {when}; RESET ROLE")
            expect(f"SELECT count(*) FROM copy{number}_files", [(2,)] if number < 2 else "42P01")

        begin("a policy that hides entries")
        db.execute("GRANT ALL ON scan, scan_files TO ann; ALTER TABLE scan_files ENABLE ROW LEVEL SECURITY")
        db.execute("CREATE POLICY blind ON scan_files USING (false) WITH CHECK (true); SET ROLE ann")
        load("*", "0A000")
        db.execute("RESET ROLE")
        is_whole(1)

        begin("a foreign key to the log")
        db.execute("ALTER TABLE scan_files ADD UNIQUE (filename); CREATE TABLE remark (file text REFERENCES scan_files (filename))")
        expect("TRUNCATE scan", "0A000")
        for sql in "TRUNCATE scan, remark", "TRUNCATE scan CASCADE":
            db.execute("INSERT INTO remark VALUES ('1.csv')")
            expect(sql, "TRUNCATE TABLE")
            expect("TABLE remark", [])
            is_whole(3)

        begin("a name with a dot")
        db.execute('CREATE TABLE "Scan.v2" AS TABLE scan')
        for name in '"Scan.v2"', """'public."Scan.v2"'""":
            expect(f"ALTER TABLE scan_files SET (file_log_of = {name})", "ALTER TABLE")
        is_whole(1, '"Scan.v2"')

        begin("partitions", PARTITIONED)
        db.execute("TRUNCATE scan")
        load(1, "COPY 1", "low", "low_files")
        load(2, "COPY 1", "high", "shared")
        db.execute("TRUNCATE low")
        load(1, "COPY 1", "low", "low_files")
        db.execute("ALTER TABLE scan DETACH PARTITION low; TRUNCATE scan")
        load(1, "COPY 0", "low", "low_files")
        load(2, "COPY 1", "high", "shared")
        db.execute("ALTER TABLE scan ATTACH PARTITION low FOR VALUES FROM (0) TO (2); TRUNCATE low")
        load(1, "COPY 1", "low", "shared")
        db.execute("DROP TABLE high")
        load(2, "COPY 0", "scan", "shared")
        db.execute("DROP TABLE low")
        expect("TABLE low_files", "42P01")

        begin("restores", PARTITIONED)
        load(3, "55000", "high", "high_files")
        db.execute("CREATE TABLE high_files (LIKE scan_files); ALTER TABLE high_files SET (file_log_of = high)")
        load(3, "COPY 1", "high", "high_files")
        db.execute("DELETE FROM scan WHERE day = 2; DELETE FROM scan_files WHERE filename = '2.csv'")
        [(moment,)] = db.execute("SELECT clock_timestamp()::text")
        load(2, "COPY 1")
        cluster.command("backup").check_returncode()
        for _ in range(2):
            db.execute("DROP TABLE scan")
            if "file log of" not in (refusal := restore("scan_files", moment).stderr):
                wrong.append(f"the restore of the log alone said {refusal!r}")
            restore("scan", moment).check_returncode()
            load("[12]", "COPY 1")
            load(3, "COPY 0", "high", "high_files")
            db.execute("DELETE FROM scan WHERE day = 2; DELETE FROM scan_files WHERE filename = '2.csv'")
            load(2, "COPY 1")
        restore("scan", moment, "--as", "old").check_returncode()
        with cluster.connect() as writer:
            writer.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE old")
            load("[12]", "COPY 1", "old")
            writer.execute("INSERT INTO old VALUES (4); ROLLBACK")
        for table in "scan", "old":
            expect(f"TABLE {table} ORDER BY 1", [(1,), (2,), (3,)])
rig.verdict(bool(wrong), "\n".join(wrong) or "each log stayed with its table")
