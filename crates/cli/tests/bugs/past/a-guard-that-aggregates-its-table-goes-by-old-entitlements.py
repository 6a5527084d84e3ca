"""A clerk who has left a department still reads its pay under ledgerline.as_of, if the view finds its members by an aggregating subquery.

Promise: docs/undo.md: "Where today's rights cannot be told, the read fails with 42501".
Cause: the gate looked for the words OVER and HAVING.
Control: the view shows her nothing today.
"""

import rig

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("CREATE ROLE clerk; CREATE TABLE staff (login text, dept int, pay int); INSERT INTO staff VALUES ('clerk', 1, 5), ('boss', 1, 90)")
    db.execute("""CREATE VIEW top_pay AS SELECT pay FROM (SELECT max(pay) AS pay, array_agg(login) AS logins FROM staff GROUP BY dept) s
                  WHERE current_user = ANY (logins); GRANT SELECT ON top_pay TO clerk""")
    (moment,) = db.execute("SELECT now()::text").fetchone()
    db.execute("DELETE FROM staff WHERE login = 'clerk'; SET ROLE clerk")
    if rig.attempt(db, "TABLE top_pay") != []:
        rig.undecided("the control fails")
    db.execute(f"SET ledgerline.as_of = '{moment}'")
    seen = rig.attempt(db, "TABLE top_pay")
    rig.verdict(seen == [(90,)], f"the clerk saw {seen}")
