"""After `SET ledgerline.as_of = 'now'` a session reads one snapshot. If it then mistypes another moment, or reads another under
SET LOCAL, it silently goes on at a later snapshot, though the setting that is in force has not been given again.

Promise: docs/undo.md, `ledgerline.as_of` gives every statement of the session that moment. A statement that fails has no effect.
Cause: crates/session/src/session/history.rs keeps what the text meant in the one slot `Session::as_of`, outside the settings.
`check_as_of` and `view_as_of` overwrite it, and a rollback restores only the text, which is then read anew.
Control: another statement that fails leaves the session at its moment.
"""

import rig

CONTROL = "SELECT 1 / 0"
TRIALS = ["SET ledgerline.as_of = 'decembre'", "BEGIN; SET LOCAL ledgerline.as_of = 'december'; SELECT count(*) FROM payment; COMMIT"]
COUNT = "SELECT count(*) FROM payment"

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    writer = cluster.connect()
    writer.execute("CREATE TABLE payment (amount int)")
    writer.execute("SELECT ledgerline.keep_snapshot('december')")

    def moves_after(sql):
        reader = cluster.connect()
        reader.execute("SET ledgerline.as_of = 'now'")
        before = reader.execute(COUNT).fetchall()
        writer.execute("INSERT INTO payment VALUES (1)")
        rig.attempt(reader, sql)
        return reader.execute(COUNT).fetchall() != before

    if moves_after(CONTROL):
        rig.undecided("the control saw a later commit")
    moved = [sql for sql in TRIALS if moves_after(sql)]
    rig.verdict(moved, f"the session saw a later commit after: {moved}")
