"""One host keeps its open connections to the others, but new ones fail. Clients can still connect.

Service should resume within 60 s, and `status` should blame that host until it is well. Instead no join or write ended, and `status` said healthy.
WHOM is leader (the default), standby or plain. HOW=dials (the default) fails the connections that it opens, HOW=accepts those that it takes, and
HOW=both both. VERDICT is nftables' word for it: drop (the default), or for instance reject. HOW=ports leaves it no local port to dial from.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import rig
from _machines import Machines, address, eventually, sh

WHOM = os.environ.get("WHOM", "leader")
HOW = os.environ.get("HOW", "dials")
WORK = ["SELECT count(*) FROM t a JOIN t b ON a.i = b.i + 1", "INSERT INTO w SELECT generate_series(1, 100)"]
FLAGS = {"dials": "(syn | ack) == syn | ack", "accepts": "(syn | ack) == syn", "both": "syn == syn"}
# The connections of the last query have been closed by then.
IDLE_SECONDS = 8


def seconds_until_served(sql, on):
    while (left := began + 60 - time.monotonic()) > 0:
        try:
            with machines.connect(on, options=f"-c statement_timeout={int(1000 * left) + 1}") as connection:
                connection.execute(sql)
                return round(time.monotonic() - began)
        except psycopg.Error:
            time.sleep(1)


def failing_hosts():
    return {it["host"] for it in machines.status()["processes"] if it["state"] == "failing"}


with Machines("abcde") as machines:
    machines.connect().execute("CREATE TABLE t AS SELECT generate_series(1, 100000) i DISTRIBUTED BY (i); CREATE TABLE w (i int) DISTRIBUTED BY (i)")
    leader = machines.leader()
    victim = {"leader": leader, "standby": "abc".replace(leader, "")[0], "plain": "d"}[WHOM]
    time.sleep(IDLE_SECONDS)
    if HOW == "ports":
        sh(*machines.on(victim), "sysctl", "-q", "net.ipv4.ip_local_reserved_ports=32768-60999")
    else:
        peers = ", ".join(address(name) for name in machines.names if name != victim)
        rule = f"ip saddr {{ {peers} }} tcp flags & {FLAGS[HOW]} {os.environ.get('VERDICT', 'drop')}"
        sh(*machines.on(victim), "nft", f"table inet wall {{ chain i {{ type filter hook input priority 0; {rule}; }}; }}")
    began = time.monotonic()
    with ThreadPoolExecutor(6) as pool:
        clients = [pool.submit(seconds_until_served, sql, on) for sql in WORK for on in ("abc", "bca", "cab")]
    waits = [client.result() for client in clients]
    is_blamed = eventually(lambda: not machines.status()["healthy"] and failing_hosts() <= {victim}, 30)
    sh(*machines.on(victim), "sh", "-c", "nft flush ruleset && echo > /proc/sys/net/ipv4/ip_local_reserved_ports")
    is_back = machines.await_health(120)
    rig.verdict(None in waits or not is_blamed or not is_back, f"clients waited {waits} s; only {victim} was blamed: {is_blamed}; healthy afterwards: {is_back}")
