#!/usr/bin/env python3
"""Cuts the network under a cluster of four hosts, and reports how long its clients went without service.

    unshare --map-root-user --net --mount python3 bench/partitions.py target/release/ledgerline

Each host is a `ledgerline host` in a network namespace of its own. A cut is silent, as a failed switch is: packets go
to a hardware address that nobody has. The clients can reach every host throughout, a cut-off leader included.
"""

import itertools
import json
import subprocess
import sys
import tempfile
import threading
import time

import psycopg

HOSTS = range(4)
CUT_SECONDS = 20
ROWS_PER_BATCH = 64
RETRYABLE = {None, "40001", "08007", "57P01", "57P03"}


def sh(command):
    subprocess.run(command, shell=True, check=True)


def address(host):
    return f"10.9.0.{host + 1}"


def build_network():
    sh("mount -t tmpfs tmpfs /run && ip link set lo up")
    sh("ip link add name switch type bridge && ip addr add 10.9.0.100/24 dev switch && ip link set switch up")
    for host in HOSTS:
        sh(f"ip netns add h{host} && ip link add name port{host} type veth peer name eth0 netns h{host}")
        sh(f"ip link set port{host} master switch up && ip -n h{host} addr add {address(host)}/24 dev eth0")
        sh(f"ip -n h{host} link set eth0 up && ip -n h{host} link set lo up")


def start_hosts(program, folder):
    with open(f"{folder}/cluster.toml", "w") as config:
        config.write('cluster_id = 1\nsegments_per_host = 2\nthreads_per_segment = 2\ncoordinators = ["h0", "h1", "h2"]\n')
        config.writelines(f'[[hosts]]\nname = "h{h}"\naddress = "{address(h)}"\nport = 5432\n' for h in HOSTS)
    command = "ip netns exec h{0} {1} host --config {2}/cluster.toml --name h{0} --dir {2}/h{0}"
    return [subprocess.Popen(command.format(h, program, folder).split(), stdout=subprocess.DEVNULL) for h in HOSTS]


def await_health(program, folder):
    deadline = time.monotonic() + 120
    while time.monotonic() < deadline:
        report = subprocess.run([program, "status", "--json", "--dir", f"{folder}/h3"], capture_output=True).stdout
        if report and json.loads(report)["healthy"]:
            return json.loads(report)
        time.sleep(0.2)
    raise SystemExit("the cluster did not become healthy")


class Clients:
    """A reader and a writer for each order of the DSN. Every statement has a new connection."""

    def __init__(self, dsns):
        self.batches, self.stopping = itertools.count(1), False
        self.committed, self.refused, self.broken = set(), set(), []
        self.successes = {(act.__name__, dsn): [] for act in (self.read, self.write) for dsn in dsns}
        for kind, dsn in self.successes:
            threading.Thread(target=self.repeat, args=(kind, dsn), daemon=True).start()

    def repeat(self, kind, dsn):
        while not self.stopping:
            try:
                with psycopg.connect(dsn, autocommit=True, connect_timeout=2) as connection:
                    getattr(self, kind)(connection)
                self.successes[kind, dsn].append(time.monotonic())
            except psycopg.Error as error:
                if error.sqlstate not in RETRYABLE:
                    self.broken.append(f"{error.sqlstate}: {error}")
            time.sleep(0.1)

    def write(self, connection):
        batch = next(self.batches)
        try:
            connection.execute(f"INSERT INTO entries SELECT {batch}, generate_series(1, {ROWS_PER_BATCH})")
        except (psycopg.errors.SerializationFailure, psycopg.errors.CannotConnectNow):
            self.refused.add(batch)
            raise
        self.committed.add(batch)

    def read(self, connection):
        expected = set(self.committed)
        seen = dict(connection.execute("SELECT batch, count(*) FROM entries GROUP BY batch").fetchall())
        if expected - set(seen) or self.refused & set(seen) or set(seen.values()) - {ROWS_PER_BATCH}:
            self.broken.append(f"missing {expected - set(seen)}, ghosts {self.refused & set(seen)}, or a torn batch")
        self.committed.update(seen)

    def longest_wait(self, wanted, began, ended):
        """Of the unluckiest client."""
        records = [record for (kind, _), record in self.successes.items() if kind == wanted]
        moments = ([began, *(at for at in record if began < at < ended), ended] for record in records)
        return max(later - earlier for record in moments for earlier, later in itertools.pairwise(record))


def isolate(host, outgoing=True, incoming=True):
    others = [other for other in HOSTS if other != host]
    return [(host, other) for other in others if outgoing] + [(other, host) for other in others if incoming]


def between(one, other):
    return [(one, other), (other, one)]


# Each takes the leader's host and a standby's, and gives the (from, to) pairs whose packets are lost.
CUTS = {
    "a segment host, both ways": lambda leader, standby: isolate(3),
    "a segment host cannot send": lambda leader, standby: isolate(3, incoming=False),
    "a standby's host, both ways": lambda leader, standby: isolate(standby),
    "the leader's host, both ways": lambda leader, standby: isolate(leader),
    "the leader's host cannot send": lambda leader, standby: isolate(leader, incoming=False),
    "the leader's host cannot hear": lambda leader, standby: isolate(leader, outgoing=False),
    "only leader to standby": lambda leader, standby: between(leader, standby),
    "only two segment hosts": lambda leader, standby: between(standby, 3),
}


def measure(program, folder, names):
    status = await_health(program, folder)
    with psycopg.connect(status["dsn"], autocommit=True) as connection:
        connection.execute("CREATE TABLE entries (batch int, line int) DISTRIBUTED BY (line)")
    orders = [[address((first + step) % 3) for step in range(3)] for first in range(3)]
    clients = Clients([f"host={','.join(order)} user=ledgerline" for order in orders])
    print(f"{'cut':32}{'reads':>8}{'writes':>8}{'healthy':>9}   (longest wait, and time after healing, in seconds)")
    for name in names:
        host_of = {process["role"]: int(process["host"][1:]) for process in status["processes"]}
        pairs = CUTS[name](host_of["coordinator"], host_of["standby"])
        began = time.monotonic()
        for sender, receiver in pairs:
            sh(f"ip -n h{sender} neigh replace {address(receiver)} lladdr 02:00:00:00:00:00 dev eth0")
        time.sleep(CUT_SECONDS)
        for sender, receiver in pairs:
            sh(f"ip -n h{sender} neigh del {address(receiver)} dev eth0")
        healed = time.monotonic()
        status = await_health(program, folder)
        recovery = time.monotonic() - healed
        time.sleep(3)
        reads, writes = (clients.longest_wait(kind, began, time.monotonic()) for kind in ("read", "write"))
        print(f"{name:32}{reads:8.1f}{writes:8.1f}{recovery:9.1f}", flush=True)
    clients.stopping = True
    print(f"{len(clients.committed)} commits, {len(clients.broken)} broken promises", *clients.broken[:10], sep="\n")
    return not clients.broken


def main(program, only=""):
    build_network()
    with tempfile.TemporaryDirectory() as folder:
        hosts = start_hosts(program, folder)
        try:
            return measure(program, folder, [name for name in CUTS if only in name])
        finally:
            for host in hosts:
                host.terminate()
                host.wait()


if __name__ == "__main__":
    sys.exit(0 if main(*sys.argv[1:]) else 1)
