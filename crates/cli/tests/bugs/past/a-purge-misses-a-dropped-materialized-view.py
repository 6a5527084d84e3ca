"""A materialized view is dropped, and made anew without a secret. A purge of its name succeeds, yet the old rows can still be read.

Promise: docs/undo.md: `purge_history` removes a table's unnamed past "and that of dropped namesakes".
Cause: `note_drops` in crates/protocol/src/state/timeline.rs keeps only the names of tables that UNDROP can bring back, and a purge goes by those.
Control: the same steps remove a table's past.
"""

import time

import rig

KINDS = {"control": "TABLE", "totals": "MATERIALIZED VIEW"}

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    for name, kind in KINDS.items():
        db.execute(f"CREATE {kind} {name} AS SELECT 'secret' AS note")
    # A coordinator's time may be a second off.
    time.sleep(1.5)
    (moment,) = db.execute("SELECT now()::text").fetchone()
    time.sleep(1.5)
    for name, kind in KINDS.items():
        db.execute(f"DROP {kind} {name}; CREATE {kind} {name} AS SELECT 'masked' AS note")
        db.execute(f"SELECT ledgerline.purge_history('{name}')")
    control, past = (rig.attempt(db, f"SELECT note FROM {name} FOR SYSTEM_TIME AS OF '{moment}'") for name in KINDS)
    if control != "72000":
        rig.undecided(f"the control gave {control}")
    rig.verdict(past != "72000", f"after the purge, the past gives {past}")
