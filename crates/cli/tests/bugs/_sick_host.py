"""Gives one of five hosts a fault of its network. Clients must be served within 60 s, and `status` must blame that host until it is well."""

import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import rig
from _machines import Machines, address, eventually, sh

WORK = ["SELECT count(*) FROM t a JOIN t b ON a.i = b.i + 1", "INSERT INTO w SELECT generate_series(1, 100)"]
# The connections of the last query have been closed by then.
IDLE_SECONDS = 8


def filter_peers(machines, victim, *rules):
    """Applies rules of nftables to what the other hosts send to the victim."""
    peers = ", ".join(address(name) for name in machines.names if name != victim)
    chain = "".join(f"ip saddr {{ {peers} }} {rule}; " for rule in rules)
    sh(*machines.on(victim), "nft", f"table inet wall {{ chain i {{ type filter hook input priority 0; {chain}}}; }}")


def seconds_until_served(machines, began, sql, on):
    while (left := began + 60 - time.monotonic()) > 0:
        try:
            with machines.connect(on, options=f"-c statement_timeout={int(1000 * left) + 1}") as connection:
                connection.execute(sql)
                return round(time.monotonic() - began)
        except psycopg.Error:
            time.sleep(1)


def failing_hosts(machines):
    return {it["host"] for it in machines.status()["processes"] if it["state"] == "failing"}


def endure(whom, inflict):
    """`whom` is leader, standby or plain. `inflict` is given the machines and the victim."""
    with Machines("abcde") as machines:
        machines.connect().execute("CREATE TABLE t AS SELECT generate_series(1, 100000) i DISTRIBUTED BY (i); CREATE TABLE w (i int) DISTRIBUTED BY (i)")
        leader = machines.leader()
        victim = {"leader": leader, "standby": "abc".replace(leader, "")[0], "plain": "d"}[whom]
        time.sleep(IDLE_SECONDS)
        inflict(machines, victim)
        began = time.monotonic()
        with ThreadPoolExecutor(6) as pool:
            clients = [pool.submit(seconds_until_served, machines, began, sql, on) for sql in WORK for on in ("abc", "bca", "cab")]
        waits = [client.result() for client in clients]
        is_blamed = eventually(lambda: not machines.status()["healthy"] and failing_hosts(machines) <= {victim}, 30)
        sh(*machines.on(victim), "sh", "-c", "nft flush ruleset && echo > /proc/sys/net/ipv4/ip_local_reserved_ports")
        is_back = machines.await_health(120)
        rig.verdict(None in waits or not is_blamed or not is_back, f"clients waited {waits} s; only {victim} was blamed: {is_blamed}; healthy afterwards: {is_back}")
