"""The sessions of a pool each call a long PL/pgSQL function, one after another, and then stay idle. They must leave room for the next to call it."""

from collections import Counter

import rig
from _crowds import small_coordinators

SESSIONS = 80
RULES = "\n".join(f"IF rule = {n} THEN SELECT count(*) INTO n FROM shipment WHERE lane = {n}; END IF;" for n in range(300))

with small_coordinators() as cluster:
    owner = cluster.connect()
    owner.execute("CREATE TABLE shipment (id bigint, lane int)")
    owner.execute(f"CREATE FUNCTION rate(rule int) RETURNS int LANGUAGE plpgsql AS $$ DECLARE n int := 0; BEGIN {RULES} RETURN n; END $$")
    sessions = [cluster.connect(connect_timeout=60) for _ in range(SESSIONS)]
    outcomes = Counter(str(rig.attempt(session, "SELECT rate(3)")) for session in sessions)
    rig.verdict(set(outcomes) != {"[(0,)]"}, f"the calls gave {dict(outcomes)}")
