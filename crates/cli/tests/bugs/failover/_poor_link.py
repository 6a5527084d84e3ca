"""Gives a standby a poor link. Its clients, which retry, must be served within a minute."""

import threading
import time

import psycopg
import rig
from _machines import Machines, address

SECONDS, ROWS = 66, 60000
WORK = ["SELECT count(*) FROM big a JOIN big b USING (m)", "INSERT INTO tick SELECT generate_series(1, 64)"]


def longest_wait(times, began, ended):
    times = [began, *(t for t in times if began < t < ended), ended]
    return round(max(b - a for a, b in zip(times, times[1:])))


def endure(impair, trials):
    """`impair` is given the machines and the standby's, and returns what mends the link."""
    with Machines("abcd", segments_per_host=2) as machines:
        machines.connect().execute(f"CREATE TABLE big AS SELECT n, md5(n::text) m FROM generate_series(1, {ROWS}) n DISTRIBUTED BY (n); CREATE TABLE tick (n int)")
        dsn, leader = machines.status()["dsn"], machines.leader()
        served = {(first, n): [] for first in "abc" for n in range(4)}

        def client(first, n):
            hosts, db = ",".join(map(address, sorted("abc", key=lambda name: (name != first, name != leader)))), None
            while True:
                try:
                    db = db if db and not db.closed else psycopg.connect(dsn, host=hosts, autocommit=True, **machines.login())
                    db.execute(WORK[n % 2])
                    served[first, n].append(time.monotonic())
                except psycopg.Error:
                    pass
                time.sleep(0.8)

        for key in served:
            threading.Thread(target=client, args=key, daemon=True).start()
        time.sleep(4)
        if not all(served.values()):
            rig.undecided("a client was not served before the fault")
        for trial, victim in enumerate("abc".replace(leader, "")[:trials]):
            if trial and not machines.await_health(35):
                break
            mend = impair(machines, victim)
            began = time.monotonic()
            time.sleep(SECONDS)
            waits = [(first, longest_wait(times, began, began + SECONDS)) for (first, _), times in served.items()]
            there, elsewhere = [wait for first, wait in waits if first == victim], max(wait for first, wait in waits if first != victim)
            mend()
            if elsewhere > 60:
                rig.undecided(f"a client of another coordinator waited {elsewhere} s")
            if max(there) > 60:
                break
    rig.verdict(max(there) > 60, f"in {SECONDS} s of trial {trial + 1}, clients of the impaired standby went {there} s without an answer; the others at most {elsewhere} s")
