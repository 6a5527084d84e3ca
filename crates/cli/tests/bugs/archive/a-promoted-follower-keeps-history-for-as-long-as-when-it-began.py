"""The first site keeps no history during its first load, while a follower is set up, and then keeps 35 days. The follower stays at none, and refuses to be told
otherwise (25006). After a promotion nothing says so, and a mistaken DROP cannot be undone.

Promise: docs/backup.md, of `keep_history` in each record: "A restored cluster takes it over".
Cause: only `take_step` in crates/coordinator/src/restoring.rs reads `Record::keep_history`, at the end of the first copy. Neither a catch-up nor a promotion does.
Control: with CONTROL=1 the setting is changed before the follower begins.
"""

import os
import tempfile
import time

import rig

with (
    tempfile.TemporaryDirectory() as folder,
    rig.Cluster("--archive", archive := f"{folder}/archive", hosts=3, segments_per_host=1) as first,
    rig.Cluster(hosts=3, segments_per_host=1, port=13000) as second,
):

    def catch_up():
        if first.command("backup").returncode or second.command("restore", "--from", archive, "--follow").returncode:
            rig.undecided("the follower did not catch up")

    db = first.connect()
    db.execute("CREATE TABLE payment AS SELECT 1 AS id")
    db.execute(f"SELECT ledgerline.keep_history('{'35 days' if 'CONTROL' in os.environ else 0}')")
    catch_up()
    db.execute("SELECT ledgerline.keep_history('35 days')")
    db.execute("INSERT INTO payment VALUES (2)")
    catch_up()
    if second.command("promote").returncode:
        rig.undecided("the follower was not promoted")

    time.sleep(3)  # for its first page of history
    db = second.connect()
    db.execute("DROP TABLE payment")
    undone = rig.attempt(db, "UNDROP TABLE payment")
    (seconds,) = db.execute("SELECT keep_seconds FROM gp_stat_history").fetchone()
    rig.verdict(undone != "UNDROP TABLE", f"the promoted cluster keeps {seconds / 86400:.0f} days, and UNDROP gave {undone}")
