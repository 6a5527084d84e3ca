"""After the first site was rolled back, a partition is detached or a table is attached. It is masked and purged, and the follower still shows its old values.
So does the first site itself, with no rollback, if the partition was truncated before it was detached.

Promise: docs/second-site.md: "A purge also removes the table's past that the first cluster has shed, or lost in a rollback."
Cause: a purge went by the id of the whole table, and the rows had belonged to another.
Control: a partition that stays in its table keeps its past.
"""

import _sites
import rig

with _sites.two_sites() as (first, second, catch_up):

    def run(*statements):
        db = first.connect()
        for sql in statements:
            db.execute(sql)

    def past(cluster, table):
        return rig.attempt(cluster.connect(), f"SELECT DISTINCT card FROM {table} FOR SYSTEM_TIME AS OF '{moment}'")

    run("CREATE TABLE payment (id int, card text) PARTITION BY LIST (id)", "CREATE TABLE other (id int, card text) PARTITION BY LIST (id)")
    for id, table in enumerate(["truncated", "detached", "spared"]):
        run(f"CREATE TABLE {table} PARTITION OF payment FOR VALUES IN ({id})", f"INSERT INTO {table} VALUES ({id}, 'secret')")
    run("CREATE TABLE attached (id int, card text)", "INSERT INTO attached VALUES (1, 'secret')")
    run("CREATE TABLE filler AS SELECT generate_series(1, 30) AS id DISTRIBUTED BY (id)")
    catch_up()
    [(moment,)] = rig.attempt(second.connect(), "SELECT now()::text")
    run("TRUNCATE truncated", "ALTER TABLE payment DETACH PARTITION truncated", "SELECT ledgerline.purge_history('truncated')")
    catch_up()
    pasts = [past(site, "truncated") for site in (first, second)]

    _sites.roll_back(first)
    catch_up()
    run("ALTER TABLE payment DETACH PARTITION detached", "ALTER TABLE other ATTACH PARTITION attached FOR VALUES IN (1)")
    for table in "detached", "other":
        run(f"UPDATE {table} SET card = 'masked'", f"VACUUM {table}", f"SELECT ledgerline.purge_history('{table}')")
    catch_up()
    pasts += [past(second, table) for table in ("detached", "attached")]
    if (control := past(second, "spared")) != [("secret",)]:
        rig.undecided(f"the control gave {control}")
    rig.verdict(pasts != ["72000"] * 4, f"after the purges, the pasts are {pasts}")
