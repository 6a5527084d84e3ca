"""A driver fetches a query's rows one by one from a portal, and writes in between. A VOLATILE function in the select list does not see those writes.

Promise: a fetch after a write that a VOLATILE function would read gives 0A000.
Cause: a portal's rows are computed ahead, on the view of its Bind. See journal/volatile-calls-in-cursors.md.
Control: a write to a table that the function does not read.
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

    def fetched(opening, fetch, table):
        """The rows or SQLSTATE of a fetch that follows a write."""
        client.exchange(query("BEGIN"))
        client.exchange(*opening)
        client.exchange(query(f"INSERT INTO {table} VALUES (40)"))
        seen = client.exchange(*fetch)
        client.exchange(query("ROLLBACK"))
        return seen

    BIND = [parse(QUERY), bind(portal="p")]
    ONE = [execute("p", rows=1), SYNC]
    READERS = [
        ([*BIND, *ONE], ONE),
        ([*BIND, SYNC], ONE),
        ([*BIND, SYNC], [execute("p"), SYNC]),
        ([*BIND, SYNC], [query("FETCH 1 p")]),
        ([*BIND, *ONE], [query("FETCH 1 p")]),
    ]
    controls = [fetched(*reader, "purchase") for reader in READERS]
    if any(set(control) != {"100"} for control in controls):
        rig.undecided(f"the controls gave {controls}")
    seen = [fetched(*reader, "spent") for reader in READERS]
    rig.verdict(seen != [["0A000"]] * len(READERS), f"after the write, the portals gave {seen}")
