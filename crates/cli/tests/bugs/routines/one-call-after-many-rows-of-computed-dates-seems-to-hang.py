"""An INSERT has 4,000 rows of VALUES with computed dates, and its last row calls a VOLATILE PL/pgSQL function. It seems to hang.

Promise: a statement that ran in the last release still runs.
Cause: crates/sql/src/routine/earlier_effects.rs had each date to the left of the call computed by
a query of its own, and the whole statement is bound again after each.
Control: the same rows, with the call in the first of them.
"""

import time

import rig

ROWS = [f"(1, now() - interval '{days} days', current_date - {days})" for days in range(4000)]
CALL = ["(new_office(), NULL, NULL)"]

with rig.Cluster() as cluster:
    session = cluster.connect()
    session.execute("CREATE TABLE office (id int)")
    session.execute("CREATE TABLE visit (office int, at timestamptz, day date)")
    session.execute("CREATE FUNCTION new_office() RETURNS int LANGUAGE plpgsql AS 'BEGIN INSERT INTO office VALUES (2); RETURN 2; END'")
    start = time.monotonic()
    session.execute("INSERT INTO visit VALUES " + ", ".join(CALL + ROWS))
    control = time.monotonic() - start
    limit = round(max(10, 10 * control))
    session.execute(f"SET statement_timeout = '{limit}s'")
    start = time.monotonic()
    outcome = rig.attempt(session, "INSERT INTO visit VALUES " + ", ".join(ROWS + CALL))
    took = time.monotonic() - start
rig.verdict(outcome != "INSERT 0 4001", f"with the call first: {control:.1f} s; with it last: {outcome} after {took:.1f} s")
