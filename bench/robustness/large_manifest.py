"""Measures how long commits wait for a new mirror's manifest of several megabytes, on a full link.

    unshare --user --map-root-user --net python3 bench/robustness/large_manifest.py target/release/ledgerline

Everything shares one loopback of 12 Mbit/s, which 20 other connections keep full. It fails if a commit takes over 60 s.
"""

import json
import os
import signal
import socket
import subprocess
import sys
import threading
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1]))
from harness.cluster import Cluster

OTHER_CONNECTIONS = 20
# Each table has one small file, which lives in its segment's log.
TABLES = 130
LIMIT_SECONDS = 60


def run(*command, **options):
    return subprocess.run(command, check=True, capture_output=True, text=True, **options).stdout


def forever(action):
    def repeat():
        while True:
            action()

    threading.Thread(target=repeat, daemon=True).start()


def fill_the_link():
    run("tc", "qdisc", "add", "dev", "lo", "root", "tbf", "rate", "12mbit", "burst", "32kb", "latency", "100ms")
    listener = socket.create_server(("127.0.0.1", 0))
    for _ in range(OTHER_CONNECTIONS):
        sender = socket.create_connection(listener.getsockname())
        receiver = listener.accept()[0]
        forever(lambda sender=sender: sender.sendall(bytes(1 << 16)))
        forever(lambda receiver=receiver: receiver.recv(1 << 16))


def measure(program, folder):
    status = json.loads(run(program, "status", "--json", "--dir", folder))

    def sql(text):
        return run("psql", status["dsn"], "-v", "ON_ERROR_STOP=1", "-qAt", input=text)

    rows = "SELECT 1 AS k, md5(random()::text)::uuid AS memo FROM generate_series(1, 3000)"
    sql("".join(f"CREATE TABLE t{n} AS {rows} DISTRIBUTED BY (k);" for n in range(TABLES)))
    segment = int(sql("SELECT gp_segment_id FROM t0 LIMIT 1"))
    mirror = next(it for it in status["processes"] if it["role"] == "mirror" and it["segment"] == segment)
    log_bytes = (Path(folder) / mirror["host"] / f"segment-{segment}/log").stat().st_size

    fill_the_link()
    time.sleep(3)
    os.kill(mirror["pid"], signal.SIGSTOP)
    began = time.monotonic()
    try:
        while time.monotonic() - began < 3 * LIMIT_SECONDS:
            try:
                sql("SET statement_timeout = '180s'; INSERT INTO t0 VALUES (1, NULL)")
                break
            except subprocess.CalledProcessError as error:
                print(error.stderr.strip())
        waited = time.monotonic() - began
    finally:
        os.kill(mirror["pid"], signal.SIGCONT)
        run("tc", "qdisc", "del", "dev", "lo", "root")
    print(f"With a manifest of {log_bytes / 1e6:.1f} MB, the first commit after the mirror's failure took {waited:.1f} s.")
    return waited


def main(program):
    # Refuses to throttle a loopback that anything else may be using.
    assert "UP" not in run("ip", "link", "show", "lo"), "run this in a network namespace of its own"
    run("ip", "link", "set", "lo", "mtu", "1500", "up")
    with Cluster(hosts=3, segments_per_host=1, port=5432, program=program) as cluster:
        return measure(program, str(cluster.dir)) > LIMIT_SECONDS


if __name__ == "__main__":
    sys.exit(main(sys.argv[1]))
