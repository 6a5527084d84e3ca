"""After the first site was rolled back, `purge_history` leaves the follower's past from before the rollback. A role that is granted the masked table reads the old values there.

Promise: docs/undo.md: purge_history "removes the unnamed past of the table, and of those that were dropped under its name, on followers too".
Cause: a purge names storages, which Leader::storages_ever_of finds in the first site's timeline. A rollback gives every table new storages and forgets the old ones.
The follower keeps its history across that gap (ClusterState::extend_timeline), under the old storages, which no purge names again.
Control: a table that is masked, purged and granted before the rollback.
"""

import _sites
import rig

with _sites.two_sites() as (first, second, catch_up):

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

    _sites.roll_back(first)
    # The follower takes the first purge together with the rollback.
    pasts = [past_after_masking(table) for table in ("early", "payment")]
    spared = rig.attempt(second.connect(), f"SELECT count(*) FROM spared FOR SYSTEM_TIME AS OF '{moment}'")
    rig.verdict(pasts != ["72000"] * 2 or spared != [(30,)], f"ann reads the purged pasts as {pasts}, and another table's gives {spared}")
