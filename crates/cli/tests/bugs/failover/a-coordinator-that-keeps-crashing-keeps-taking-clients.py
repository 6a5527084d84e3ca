"""The first coordinator in the DSN, which leads at first, dies every 4 s, and its host starts it again.

A client that uses the printed DSN, and retries, should have the answer to a query of 8 s within 60 s. Instead each retry goes to that coordinator, and dies with it.
"""

import threading
import time
from contextlib import suppress

import psycopg
from rig import Cluster, verdict


def keep_crashing(cluster, stop):
    while not stop.wait(4):
        cluster.signal([it for it in cluster.processes(host="h0") if it["role"] in ("coordinator", "standby")])


with Cluster(segments_per_host=1) as cluster:
    stop, began, is_served = threading.Event(), time.monotonic(), False
    (killer := threading.Thread(target=keep_crashing, args=(cluster, stop), daemon=True)).start()
    while not is_served and time.monotonic() < began + 60:
        time.sleep(0.5)
        with suppress(psycopg.Error), cluster.connect() as session:
            session.execute("SELECT pg_sleep(8)")
            is_served = True
    seconds, is_healthy = time.monotonic() - began, cluster.status()["healthy"]
    stop.set()
    killer.join()
    verdict(not is_served or is_healthy, f"{'served' if is_served else 'not served'} after {seconds:.0f} s; healthy is {is_healthy}")
