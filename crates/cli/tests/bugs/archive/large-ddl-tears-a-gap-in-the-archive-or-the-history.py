"""One transaction with nearly the most DDL that is allowed, or several large ones at once, must cost neither the archive nor the history a moment."""

import tempfile
from concurrent.futures import ThreadPoolExecutor

import rig

with tempfile.TemporaryDirectory() as folder, rig.Cluster("--archive", f"{folder}/a", hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("CREATE TABLE payment (id int)")
    for number in range(3):
        db.execute(f"CREATE TABLE wide{number} (memo text DEFAULT '{'x' * 250_000}', n int)")

    def migrate(number, statements):
        """Each statement logs the table twice, which is half a megabyte."""
        cluster.connect().execute("".join(f"ALTER TABLE wide{number} ALTER n SET DEFAULT {n};" for n in range(statements)))

    faults = []
    for sessions, statements in (1, 28), (3, 10):
        db.execute(f"INSERT INTO payment VALUES ({sessions})")
        moment = db.execute("SELECT clock_timestamp()::text").fetchone()[0]
        db.execute("DELETE FROM payment")
        with ThreadPoolExecutor() as pool:
            list(pool.map(migrate, range(sessions), [statements] * sessions))
        cluster.command("backup").check_returncode()
        cluster.command("restore", "--from", f"{folder}/a", "--at", moment, "--table", "payment", "--as", f"before{sessions}")
        seen = [rig.attempt(db, f"SELECT id FROM {source}") for source in (f"before{sessions}", f"payment FOR SYSTEM_TIME AS OF '{moment}'")]
        if (gaps := cluster.status()["archive"]["gaps"]) or seen != [[(sessions,)]] * 2:
            faults.append(f"after {sessions} at once there are {gaps} gaps, and the archive and the history give {seen}")
rig.verdict(faults, "; ".join(faults) or "every moment is kept")
