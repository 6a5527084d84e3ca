"""A driver fetches a query's rows one by one from a portal, and writes in between. A VOLATILE function in the select list does not see those writes.

Promise: routines act as in PostgreSQL, where each call of a VOLATILE function sees what its transaction has written.
Cause: only a declared cursor or a loop computed such calls again at a fetch. See journal/volatile-calls-in-cursors.md.
Control: a declared cursor of the same query sees each write.
"""

import rig
from _wire import SYNC, Client, bind, execute, parse, query

SETUP = """
    CREATE TABLE spent (amount int); CREATE TABLE purchase AS SELECT 100 AS credit FROM generate_series(1, 3);
    CREATE FUNCTION left_of(credit int) RETURNS int VOLATILE LANGUAGE plpgsql AS $$
    BEGIN RETURN credit - (SELECT coalesce(sum(amount), 0) FROM spent); END $$"""
QUERY = "SELECT left_of(credit) FROM purchase"

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    cluster.connect().execute(SETUP)
    client = Client(cluster)

    def fetched(opening, fetch):
        seen = client.exchange(query("BEGIN")) + client.exchange(*opening)
        for _ in range(3):
            seen += client.exchange(*fetch) + client.exchange(query("INSERT INTO spent VALUES (40)"))
        client.exchange(query("ROLLBACK"))
        return seen

    control = fetched([query(f"DECLARE c CURSOR FOR {QUERY}")], [query("FETCH 1 c")])
    if control != ["100", "60", "20"]:
        rig.undecided(f"the control gave {control}")
    seen = fetched([parse(QUERY), bind(portal="p"), SYNC], [execute("p", rows=1), SYNC])
    client.exchange(query("BEGIN"))
    client.exchange(parse(QUERY), bind(portal="p"), SYNC)
    client.exchange(query("INSERT INTO spent VALUES (40)"))
    after_bind = client.exchange(execute("p"), SYNC)
    shows = seen != control or after_bind != ["60"] * 3
    rig.verdict(shows, f"the cursor gave {control}, the portal {seen}, and one that was bound before a write {after_bind}")
