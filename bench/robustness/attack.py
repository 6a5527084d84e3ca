#!/usr/bin/env python3
"""Attacks a fresh cluster with sqlsmith's statements, and with garbage bytes on every port, both at once.

It passes if no process died, panicked or passed its cap, no statement gave an internal error, hung, found a part
of the cluster unavailable or lost its connection, and the cluster is healthy and holds the same rows afterwards.

Three send at once: sqlsmith; an intruder, who has no secret, forges every kind of order and must never get in; and
garbage, most of which follows a real login or a real proof of membership. A member's garbage leaves out the calls that
give orders: members are trusted, so an order that is valid by chance is obeyed. A second round, as long as the first,
forges those too. It may put the cluster out of service, but everything else must still hold, and if the rows can be
read they must be the same.

Needs Debian's sqlsmith and postgresql-15.
"""

import argparse
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random

import psycopg

sys.path.append(str(Path(__file__).resolve().parents[1]))

import servers
from attacks import smith
from attacks.entrances import Entrances
from attacks.garbage import Garbage
from attacks.intruder import Intruder

# A statement that outlives its one-second timeout by this many seconds has hung.
TIMEOUT = 60
CONNECTIONS_PER_SECOND = 50
BROKEN = ["XX000", "XX001", "lost"]
UNAVAILABLE = ["40001", "57P01", "57P03"]
CONTENTS = "SELECT (SELECT sum(id * weight) FROM parcels), (SELECT count(*) FROM scans), (SELECT count(*) FROM depots)"


class Attack:
    def __init__(self, cluster, args):
        self.cluster, self.args = cluster, args
        self.outcomes, self.examples, self.faults = Counter(), {}, []
        self.statement, self.sent_at = "SELECT 1", time.monotonic()
        self.entrances = Entrances(cluster)
        self.garbage = Garbage(self.entrances, Random(args.seed))
        self.intruder = Intruder(self.entrances, Random(f"intruder {args.seed}"))
        self.over = threading.Event()

    def connect(self):
        return psycopg.connect(self.cluster.dsn, autocommit=True, prepare_threshold=None)

    def fault(self, what):
        self.faults.append(what)
        print(f"-- FAULT: {what}\n{self.statement}", flush=True)

    def send_statements(self, statements, seconds, forbidden):
        deadline, connection, sent = time.monotonic() + seconds, self.connect(), 0
        for self.statement in statements:
            self.sent_at = time.monotonic()
            if self.over.is_set() or self.sent_at > deadline or sent == self.args.statements:
                return sent
            sent += 1
            state, text = self.attempt(connection)
            self.outcomes[state] += 1
            self.examples[state] = text
            if state in forbidden:
                self.fault(f"{state} {text}")
            if connection.broken:
                connection = self.connect()
            elif connection.info.transaction_status != psycopg.pq.TransactionStatus.IDLE:
                self.fault("ROLLBACK failed, so no later statement would have been run")

    def attempt(self, connection):
        try:
            with connection.transaction(force_rollback=True):
                connection.execute("SET LOCAL statement_timeout = 1000")
                connection.execute(self.statement)
            return "answered", ""
        except psycopg.Error as error:
            return error.sqlstate or "lost", str(error).splitlines()[0][:200]

    def keep_sending(self, source):
        connections = 0
        source.counts.clear()
        while not self.over.wait(1 / CONNECTIONS_PER_SECOND):
            source.send_some(self.statement)
            connections += 1
        return connections

    def round(self, statements, seconds, forbidden):
        """Sends statements and garbage at once. `forbidden` are the outcomes that are faults."""
        self.over.clear()
        self.sent_at = began = time.monotonic()
        pool = ThreadPoolExecutor()
        senders = [pool.submit(self.send_statements, statements, seconds, forbidden)]
        senders += [pool.submit(self.keep_sending, source) for source in (self.garbage, self.intruder)]
        try:
            while not self.faults and not any(sender.done() for sender in senders):
                time.sleep(0.2)
                if self.cluster.has_lost_a_process():
                    return self.fault("a process died")
                if time.monotonic() > self.sent_at + TIMEOUT:
                    return self.fault("a statement hung")
        finally:
            self.over.set()
        sent, garbage, intrusions = (sender.result() for sender in senders)
        ports, elapsed = len(self.entrances.ports), time.monotonic() - began
        print(f"{sent} statements and {garbage} connections of garbage to {ports} ports, with {intrusions} intrusions, in {elapsed:.0f} s")
        for source in self.garbage, self.intruder:
            print("  " + ", ".join(f"{count} {what}" for what, count in sorted(source.counts.items())), flush=True)
        for role in "member", "client":
            if not self.garbage.counts[f"answered as {role}"]:
                self.fault(f"no garbage was answered as a {role}'s, so it tested nothing")

    def check_contents(self, connection, contents):
        if connection.execute(CONTENTS).fetchall() != contents:
            self.fault("the tables have changed")

    def run(self, postgres):
        connection = self.connect()
        print(f"sqlsmith sees {smith.prepare(postgres, connection)} operators and functions", flush=True)
        contents, began = connection.execute(CONTENTS).fetchall(), time.monotonic()
        statements = smith.statements(postgres, Random(self.args.seed))
        if self.args.round != 2:
            self.first_round(statements, connection, contents)
        if self.args.round != 1 and not self.faults:
            self.second_round(statements, self.args.seconds if self.args.round else time.monotonic() - began, connection, contents)

    def first_round(self, statements, connection, contents):
        self.round(statements, self.args.seconds, BROKEN + UNAVAILABLE)
        if self.faults:
            return
        self.check_contents(connection, contents)
        connection.execute("INSERT INTO nothing (id) SELECT id FROM parcels")
        if not self.cluster.status()["healthy"]:
            self.fault("the cluster is not healthy")

    def second_round(self, statements, seconds, connection, contents):
        self.garbage.forges_orders = True
        self.round(statements, seconds, BROKEN)
        try:
            self.check_contents(connection, contents)
        except psycopg.Error as error:
            if error.sqlstate not in UNAVAILABLE:
                raise
            print(f"forged orders put the cluster out of service: {error}")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    servers.add_cluster_options(parser)
    parser.add_argument("--seconds", type=float, default=3600)
    parser.add_argument("--statements", type=int, help="stop after so many")
    parser.add_argument("--round", type=int, choices=[1, 2], help="only this one, so that the two can run side by side")
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()

    with servers.postgres() as postgres, servers.ledgerline(args) as cluster:
        attack = Attack(cluster, args)
        attack.run(postgres)
        for state, count in attack.outcomes.most_common():
            print(f"{count:8} {state:8} {attack.examples[state]}")
        for panic, count in Counter(cluster.panics()).items():
            attack.faults.append(panic)
            print(f"{count} times {panic}")
        processes_held = cluster.check_processes()
    print(f"{len(attack.faults)} faults")
    sys.exit(bool(attack.faults) or not processes_held)


if __name__ == "__main__":
    main()
