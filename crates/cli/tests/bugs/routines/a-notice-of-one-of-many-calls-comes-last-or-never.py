"""In an INSERT with many calls and a serial column, one row's notice comes last, and is lost if a later row fails.

Promise: docs/functions.md: "Such calls are made from left to right".
Cause: `conduct_of` in crates/sql/src/routine/later_calls.rs takes a function that reports for one that only computes.
Control: the same INSERT into a table without a serial column.
"""
import rig

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    session = cluster.connect()
    session.execute("""
        CREATE TABLE plain (a int, b int);
        CREATE TABLE numbered (a int, b int, id serial);
        CREATE FUNCTION told(x int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE '%', x; RETURN x; END $$;
        CREATE FUNCTION share(x int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN 100 / x; EXCEPTION WHEN no_data_found THEN RETURN 0; END $$
    """)
    heard = []
    session.add_notice_handler(lambda notice: heard.append(int(notice.message_primary)))

    def insert(table):
        heard.clear()
        rows = ", ".join(f"(told({i}), share({i - 13}))" for i in range(1, 17))
        return rig.attempt(session, f"INSERT INTO {table} (a, b) VALUES {rows}"), list(heard)

    if (control := insert("plain")) != ("22012", list(range(1, 14))):
        rig.undecided(f"the control gave {control}")
    got = insert("numbered")
    rig.verdict(got != control, f"with a serial column: {got}")
