"""After DROP PUBLICATION, earlier transactions still come by the former publications. Here their changes are lost in silence.

`may_switch_early` gives up the former list at any lasting error, even one that the next list meets too, and looks only at whether
the listed tables were members. It ignores `publish`, row filters, and former tables that take their backlog.
So a table that is still followed loses an update and a delete, and one that leaves loses an insert. The control is only disabled.
"""

from _subscriptions import rows, run, wait_for


def await_connections(pair):
    tries = "SELECT sessions FROM pg_stat_database WHERE datname = current_database()"
    (before,) = pair.there.execute(tries).fetchone()
    wait_for(lambda: pair.there.execute(tries).fetchone()[0] > before + 1)


def check(pair):
    for is_control in True, False:
        pair.there.execute("DROP PUBLICATION IF EXISTS p, q")
        pair.both("DROP TABLE IF EXISTS stays, leaves; CREATE TABLE stays (id int PRIMARY KEY, v int); CREATE TABLE leaves (id int PRIMARY KEY)")
        pair.there.execute("""
            INSERT INTO stays VALUES (1, 1), (2, 2);
            CREATE PUBLICATION p FOR TABLE stays WITH (publish = 'insert');
            CREATE PUBLICATION q FOR TABLE stays, leaves""")
        pair.subscribe("stays", publications="p, q")
        if is_control:
            pair.alter("DISABLE")
        else:
            pair.here.execute("ALTER TABLE stays ADD CONSTRAINT c CHECK (id <> 13)")
        pair.there.execute("INSERT INTO stays VALUES (13, 0)")
        pair.there.execute("UPDATE stays SET v = 9 WHERE id = 1; DELETE FROM stays WHERE id = 2; INSERT INTO leaves VALUES (1)")
        if not is_control:
            pair.check_stops("23514")
        pair.there.execute("ALTER PUBLICATION p SET (publish = 'insert, update, delete')")
        pair.alter("DROP PUBLICATION q")
        if not is_control:
            # Further connections show that the worker has tried with the new definition.
            for _ in range(2):
                await_connections(pair)
            pair.here.execute("ALTER TABLE stays DROP CONSTRAINT c")
        pair.alter("ENABLE")
        pair.there.execute("INSERT INTO stays VALUES (99, 0)")
        wait_for(lambda: pair.here.execute("SELECT 1 FROM stays WHERE id = 99").fetchall())
        pair.check(pair.is_equal("stays", "leaves"), f"the backlog came, with {rows(pair.here, 'stays')} and {rows(pair.here, 'leaves')}")
        pair.here.execute("DROP SUBSCRIPTION s")


run(check, 15)
