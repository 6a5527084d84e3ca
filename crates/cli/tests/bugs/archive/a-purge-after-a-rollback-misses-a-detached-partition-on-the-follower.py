"""After the first site was rolled back, a partition is detached, masked and purged. The follower still shows its old values.
The same goes for a table that is attached.

Promise: docs/second-site.md: "A purge also removes the table's past from before a rollback of the first cluster."
Cause: `purged_before_gap` goes by the id of the whole table, and the rows belonged to another before the gap.
Control: the same steps before the rollback.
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
        db.execute(f"ALTER TABLE all_{table} DETACH PARTITION {table}")
        for sql in "UPDATE {} SET card = 'masked'", "VACUUM {}", "SELECT ledgerline.purge_history('{}')":
            db.execute(sql.format(table))
        catch_up()
        return rig.attempt(second.connect(), f"SELECT DISTINCT card FROM {table} FOR SYSTEM_TIME AS OF '{moment}'")

    for table in "control", "payment":
        first.connect().execute(
            f"CREATE TABLE all_{table} (id int, card text) PARTITION BY RANGE (id);"
            f"CREATE TABLE {table} PARTITION OF all_{table} FOR VALUES FROM (1) TO (99);"
            f"INSERT INTO {table} SELECT generate_series(1, 30), 'secret'"
        )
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
    catch_up()
    past = past_after_masking("payment")
    rig.verdict(past != "72000", f"after the purge, the follower's past has {past}")
