"""Clients that use the printed DSN and retry, three for each coordinator, and how long each goes without an answer."""

import threading
import time
from contextlib import suppress

import psycopg
import rig
from _machines import address

WORK = ["SELECT count(*) FROM big a JOIN big b USING (m) WHERE a.n > {}", "INSERT INTO tick SELECT generate_series(1, 64)", "UPDATE big SET m = m WHERE n % 120 = {} % 120"]


class Clients:
    def __init__(self, machines):
        machines.connect().execute("CREATE TABLE big AS SELECT n, md5(n::text) m FROM generate_series(1, 60000) n DISTRIBUTED BY (n); CREATE TABLE tick (n int)")
        self.dsn, self.login, self.is_over = machines.status()["dsn"], machines.login(), False
        self.served = {(first, n): [] for first in "abc" for n in range(len(WORK))}
        self.places = {}
        for key in self.served:
            threading.Thread(target=self.work, args=key, daemon=True).start()
        if not rig.processes.wait_for(lambda: all(self.served.values()), 120):
            rig.undecided("a client was not served before the fault")

    def work(self, first, n):
        hosts, db, count = ",".join(map(address, sorted("abc", key=lambda name: name != first))), None, 0
        while not self.is_over:
            count += 1
            with suppress(psycopg.Error):
                db = db if db and not db.closed else psycopg.connect(self.dsn, host=hosts, autocommit=True, **self.login)
                db.execute(WORK[n].format(count * 3 + ord(first)))
                self.served[first, n].append(time.monotonic())
                self.places[first, n] = db.info.host
            time.sleep(0.8)

    def waits(self, victim, seconds):
        """Watches until the victim's clients have all been served elsewhere, or for so long. Returns their longest waits, and the longest on the better of the other two coordinators."""
        began = time.monotonic()
        rig.processes.wait_for(lambda: address(victim) not in self.places.values(), seconds, every=0.5)
        ended, self.is_over = time.monotonic(), True

        def longest(times):
            times = [began, *(t for t in times if began < t < ended), ended]
            return round(max(b - a for a, b in zip(times, times[1:])))

        waits = [(first, longest(times)) for (first, _), times in self.served.items()]
        elsewhere = min(max(wait for first, wait in waits if first == other) for other in "abc".replace(victim, ""))
        return [wait for first, wait in waits if first == victim], elsewhere
