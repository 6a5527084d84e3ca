"""All the clocks are a day ahead for one commit, and are put right. `restore --at` a later moment then succeeds without the commits since.
So it does if they are ahead for one record of the archive, and for no commit.

Promise: docs/backup.md: `--at` gives one exact snapshot. What comes back by `restore` means what it meant, or is refused.
Cause: the dates of commits and of the archive's records never fall. The timeline noted the misdated stretch, but the search in
crates/archive/src/snapshot.rs went by the dates alone.
Control: the latest moment is restored.
"""

import tempfile
import time

import _clocks
import rig

EXPECTED = {"by_record": [(2,)], "by_commit": [(1,), (2,)]}

with tempfile.TemporaryDirectory() as folder:
    moments = {}
    with _clocks.Cluster("--archive", f"{folder}/by_record", hosts=3, segments_per_host=1) as cluster:
        db = cluster.connect()
        db.execute("CREATE TABLE payment (id int)")
        for way in "by_record", "by_commit":
            cluster.command("archive set", "--to", f"{folder}/{way}").check_returncode()
            cluster.command("backup").check_returncode()
            cluster.set_all_clocks(86400)
            if way == "by_record":
                cluster.command("backup").check_returncode()
            else:
                db.execute("INSERT INTO payment VALUES (1)")
            cluster.set_all_clocks(0)
            db.execute("INSERT INTO payment VALUES (2)")
            # A coordinator's time may be a second off.
            time.sleep(1.5)
            (moments[way],) = db.execute("SELECT now()::text").fetchone()
            time.sleep(1.5)
            db.execute("DELETE FROM payment")
            cluster.command("backup").check_returncode()
        db.execute("INSERT INTO payment VALUES (3)")
        cluster.command("backup").check_returncode()

    with rig.Cluster(hosts=3, segments_per_host=1) as restored:
        for way, moment in moments.items():
            done = restored.command("restore", "--from", f"{folder}/{way}", "--at", moment, "--table", "payment")
            if not done.returncode:
                db = restored.connect()
                if (rows := sorted(db.execute("TABLE payment"))) != EXPECTED[way]:
                    rig.verdict(True, f"{way}: the table had {EXPECTED[way]} at {moment}, and a restore to then gives {rows}")
                db.execute("DROP TABLE payment")
            elif "clocks" not in done.stderr:
                rig.undecided(done.stderr)
        restored.command("restore", "--from", f"{folder}/by_commit", "--table", "payment").check_returncode()
        if (rows := restored.connect().execute("TABLE payment").fetchall()) != [(3,)]:
            rig.undecided(f"the control gave {rows}")
        rig.verdict(False, "each restore was right or refused")
