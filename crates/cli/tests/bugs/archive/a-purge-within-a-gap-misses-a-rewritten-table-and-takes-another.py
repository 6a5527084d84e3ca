"""After a rollback, and before the follower has taken that, one table is dropped, and another is purged and then truncated.
The follower keeps the past of the purged table, and loses that of the dropped one.

Promise: docs/undo.md: purge_history "removes the unnamed past of the table ... on followers too".
Cause: a purge named only storages. The follower had never seen these in a table, and took them for those of the tables that were dropped.
Control: before the rollback, the follower has the past of both.
"""

import _sites
import rig

TABLES = "purged", "dropped"

with _sites.two_sites() as (first, second, catch_up):

    def pasts():
        return [rig.attempt(second.connect(), f"SELECT count(*) FROM {table} FOR SYSTEM_TIME AS OF '{moment}'") for table in TABLES]

    for table in TABLES:
        first.connect().execute(f"CREATE TABLE {table} AS SELECT generate_series(1, 30) AS id DISTRIBUTED BY (id)")
    catch_up()
    [(moment,)] = rig.attempt(second.connect(), "SELECT now()::text")
    if (control := pasts()) != [[(30,)]] * 2:
        rig.undecided(f"the control gave {control}")

    second.command("down").check_returncode()
    _sites.roll_back(first)
    db = first.connect()
    for sql in "DROP TABLE dropped", "SELECT ledgerline.purge_history('purged')", "TRUNCATE purged":
        db.execute(sql)
    # The rollback may have been archived by itself. Without the earlier records, the follower must pass over all of it.
    first.command("backup", "--full").check_returncode()
    for record in sorted(first.archive.glob("log/*[0-9]"))[:-1]:
        record.unlink()
    second.up()
    catch_up()
    seen = pasts()
    rig.verdict(seen != ["72000", [(30,)]], f"the follower's pasts of {TABLES} are {seen}")
