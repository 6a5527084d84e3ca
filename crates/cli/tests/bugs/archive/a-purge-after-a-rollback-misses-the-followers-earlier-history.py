"""After the first site was rolled back, `purge_history` leaves the follower's past from before the rollback. A role that is granted the masked table reads the old values there.

Promise: docs/undo.md: purge_history "removes the unnamed past of the table, and of those that were dropped under its name, on followers too".
Cause: a purge names storages, which Leader::storages_ever_of finds in the first site's timeline. A rollback gives every table new storages and forgets the old ones.
The follower keeps its history across that gap (ClusterState::extend_timeline), under the old storages, which no purge names again.
Control: a table that is masked, purged and granted before the rollback.
"""

import shutil
import signal
import tempfile

import rig

with (
    tempfile.TemporaryDirectory() as folder,
    rig.Cluster("--archive", archive := f"{folder}/archive", hosts=3, segments_per_host=1) as first,
    rig.Cluster(hosts=3, segments_per_host=1, port=13000) as second,
):

    def catch_up():
        first.command("backup").check_returncode()
        second.command("restore", "--from", archive, "--follow").check_returncode()

    def past_after_masking(table):
        db = first.connect()
        for sql in "UPDATE {} SET card = 'masked'", "VACUUM {}", "SELECT ledgerline.purge_history('{}')", "GRANT SELECT ON {} TO ann":
            db.execute(sql.format(table))
        catch_up()
        return rig.attempt(second.connect(user="ann"), f"SELECT DISTINCT card FROM {table} FOR SYSTEM_TIME AS OF '{moment}'")

    first.connect().execute("CREATE USER ann")
    for table in "control", "payment", "early", "spared":
        first.connect().execute(f"CREATE TABLE {table} AS SELECT id, 'secret' AS card FROM generate_series(1, 30) id DISTRIBUTED BY (id)")
    catch_up()
    [(moment,)] = rig.attempt(second.connect(), "SELECT now()::text")
    if (control := past_after_masking("control")) != "72000":
        rig.undecided(f"the control gave {control}")

    copies = first.processes(segment=1)
    first.signal(copies, signal.SIGSTOP)
    for copy in copies:
        shutil.rmtree(copy["dir"])
    first.signal(copies)
    if not rig.processes.wait_for(lambda: first.command("rollback", "--accept-loss").returncode == 0, 120, every=0.5):
        rig.undecided("the rollback was refused")
    # The follower takes the first purge together with the rollback.
    pasts = [past_after_masking(table) for table in ("early", "payment")]
    spared = rig.attempt(second.connect(), f"SELECT count(*) FROM spared FOR SYSTEM_TIME AS OF '{moment}'")
    rig.verdict(pasts != ["72000"] * 2 or spared != [(30,)], f"ann reads the purged pasts as {pasts}, and another table's gives {spared}")
