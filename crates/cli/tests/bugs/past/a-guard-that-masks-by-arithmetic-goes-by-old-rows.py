"""A barrier view masks a department's top pay by multiplying it with a flag that another row holds. The flag is withdrawn, but a clerk still reads the pay under ledgerline.as_of.

Promise: docs/undo.md: "Where today's rights cannot be told, the read fails with 42501". The past shows a role nothing that today's views hide.
Cause: crates/sql/src/guards took arithmetic on aggregates for a report, and not for a choice, unless the view asked who reads.
Control: both views show her 0 today, and the past of the one that masks by CASE does not show the pay.
"""

import rig

MASKS = {"by_case": "CASE WHEN bool_or(is_open) THEN max(pay) ELSE 0 END", "by_product": "max(pay) * max(is_open::int)"}

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("CREATE ROLE clerk; CREATE TABLE staff (dept int, pay int, is_open boolean); INSERT INTO staff VALUES (1, 90, false), (1, NULL, true)")
    for name, mask in MASKS.items():
        db.execute(f"CREATE VIEW {name} WITH (security_barrier) AS SELECT {mask} AS pay FROM staff GROUP BY dept; GRANT SELECT ON {name} TO clerk")
    db.execute("SELECT ledgerline.keep_snapshot('before')")
    db.execute("DELETE FROM staff WHERE is_open; SET ROLE clerk")
    today = [rig.attempt(db, f"TABLE {name}") for name in MASKS]
    db.execute("SET ledgerline.as_of = 'before'")
    control, seen = (rig.attempt(db, f"TABLE {name}") for name in MASKS)
    if today != [[(0,)]] * 2 or control not in ("42501", [(0,)]):
        rig.undecided(f"the controls gave {today} and {control}")
    rig.verdict(seen == [(90,)], f"the clerk saw {seen}")
