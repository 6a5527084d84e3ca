"""After a planned move of a healthy coordinator, the log-ins and committed writes of its last second are missing from gp_audit_log and
gp_query_history. Nothing has failed, and the writes themselves are there.

Promise: P97: every statement and log-in is recorded; docs/history.md: those entries outlast their coordinator's process.
Cause: the other coordinators fetch entries once a second (keep_up in crates/monitor/src/logbook/copies.rs). A move stopped the old process
without waiting for that, and nobody reads the folder that it leaves behind.
Control: the same coordinator is killed, and starts again where it was.
"""

import itertools
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import rig
from _moves import await_exit
from harness.processes import wait_for

RECORDS = ["gp_audit_log WHERE event = 'login'", "gp_query_history WHERE query LIKE 'INSERT%'"]

with rig.Cluster(hosts=4, segments_per_host=1) as cluster:
    db = cluster.connect(on="h0")
    db.execute("CREATE TABLE payment (id int)")
    numbers = itertools.count()

    def missing_after(event):
        """How many clients of h1, each of which logged in and committed, each record lacks."""
        clients, has_ended = set(), []

        def pay():
            with suppress(rig.psycopg.OperationalError):
                while not has_ended:
                    name = f"client{next(numbers)}"
                    with cluster.connect(on="h1", application_name=name) as client:
                        client.execute("INSERT INTO payment VALUES (1)")
                        clients.add(name)

        def missing():
            return [len(clients - {name for (name,) in db.execute(f"SELECT application_name FROM {record}")}) for record in RECORDS]

        with ThreadPoolExecutor() as pool:
            pool.submit(pay)
            wait_for(lambda: len(clients) >= 20, 120)
            event()
            has_ended.append(True)
        if len(clients) < 20 or not wait_for(lambda: cluster.status()["healthy"], 120, every=0.5):
            rig.undecided("too few clients were served, or the cluster did not become healthy")
        wait_for(lambda: not any(missing()), 15, every=1)
        return missing()

    def move():
        old = cluster.processes(host="h1", role="standby")
        db.execute("SELECT gp_move_coordinator('h1', 'h3')")
        await_exit(old)

    if any(control := missing_after(lambda: cluster.signal(cluster.processes(host="h1", role="standby")))):
        rig.undecided(f"the control lacks {control}")
    lacking = missing_after(move)
    rig.verdict(any(lacking), f"after the move, so many log-ins and committed writes are not recorded: {lacking}")
