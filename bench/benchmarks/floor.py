#!/usr/bin/env python3
"""Each query's processor time, as a multiple of the least that its plan could take on this machine.

The floor is the time to copy, once, the rows that the plan's scans output, and to pass the rows of its motions through
loopback TCP. Rows are counted by gp_stat_query_nodes, at their width in memory (20 bytes for any text). Rows that a scan
filters out are free, and so is all computing. A plan that moves less has a lower floor, so compare the times too.

The cluster must be running on this machine, with the workload loaded and nothing else to do.
"""

import argparse
import random
import re
import socket
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from tempfile import gettempdir

import psycopg

sys.path.append(str(Path(__file__).resolve().parents[1]))

import servers
from workloads import closebench

LAST_QUERY_BYTES = """
    SELECT coalesce(sum(rows * width) FILTER (WHERE operator LIKE 'Scan on %'), 0),
           coalesce(sum(rows * width) FILTER (WHERE operator LIKE '% Motion %'), 0), coalesce(sum(spill_bytes), 0)
    FROM gp_stat_query_nodes
    WHERE query_id = (SELECT query_id FROM gp_stat_queries WHERE pid = pg_backend_pid() AND query_end IS NOT NULL
                      ORDER BY query_end DESC LIMIT 1)"""


def memory_speed():
    """Bytes that one processor second copies, between buffers too large for any cache."""
    source = bytearray(b"x") * (512 << 20)
    target = memoryview(bytearray(source))
    began = time.process_time()
    for _ in range(4):
        target[:] = source
    return 4 * len(source) / (time.process_time() - began)


def loopback_speed():
    """Bytes that one processor second sends and receives, in messages of 256 KiB."""
    message = bytes(256 << 10)
    messages = 8192
    with socket.create_server(("127.0.0.1", 0)) as server, socket.create_connection(server.getsockname()) as sender:
        receiver, _ = server.accept()
        sending = threading.Thread(target=lambda: [sender.sendall(message) for _ in range(messages)])
        buffer = bytearray(len(message))
        began = time.process_time()
        sending.start()
        with receiver:
            for _ in range(messages):
                receiver.recv_into(buffer, 0, socket.MSG_WAITALL)
        sending.join()
        return messages * len(message) / (time.process_time() - began)


def cluster_seconds(cluster):
    """The processor time of all the cluster's processes, user and kernel."""
    # This is the clock that clock_getcpuclockid(3) names. Unlike /proc, it counts nanoseconds.
    return sum(time.clock_gettime(~process["pid"] << 3 | 2) for process in cluster.processes)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("--dir", required=True, help="the running cluster's folder")
    add("--ledgerline", default=servers.RELEASE_BUILD, help="the program")
    add("--workload", type=Path, default=servers.CLOSEBENCH.parent / "scattered")
    add("--rows", type=int, default=100_000_000)
    add("--seed", type=int, default=1)
    add("--only", default="", help="a pattern for the classes or names to run")
    add("--draw", type=int, default=1, help="which parameters")
    add("--clients", type=int, default=1, help="run so many copies of each query at once, so that they share memory")
    add("--duckdb", action="store_true", help="time uncapped DuckDB too; this builds the reference if there is none")
    add("--cache", type=Path, default=Path(gettempdir()) / "closebench", help="where references are kept")
    args = parser.parse_args(namespace=argparse.Namespace(unstored=None))

    cluster = servers.Cluster(args.ledgerline, args.dir)
    reference = closebench.open_duckdb(closebench.reference(args)) if args.duckdb else None
    connections = [psycopg.connect(cluster.dsn, autocommit=True, prepare_threshold=None) for _ in range(args.clients)]
    memory = memory_speed()
    loopback = loopback_speed()
    print(f"In a processor second, memory copies {memory / 1e9:.1f} GB and loopback carries {loopback / 1e9:.1f} GB.")
    print(f"{'':28} weight  read MB moved MB spill MB floor ms   cpu ms  x floor duckdb ms")

    def print_row(name, weight, read, moved, spilled, seconds, duckdb_seconds):
        floor = read / memory + moved / loopback
        multiple = f"{seconds / floor:8.1f}" if floor >= 1e-4 else f"{'':8}"
        duckdb_ms = f"{duckdb_seconds * 1e3:9.0f}" if reference else ""
        sizes = f"{read / 1e6:8.1f} {moved / 1e6:8.1f} {spilled / 1e6:8.1f}"
        print(f"{name:28} {weight:6} {sizes} {floor * 1e3:8.1f} {seconds * 1e3:8.0f} {multiple} {duckdb_ms}", flush=True)

    queries = [closebench.Query.read(path) for path in sorted((args.workload / "queries").glob("*.sql"))]
    queries = [query for query in queries if re.search(args.only, f"{query.kind} {query.name}")]
    deck = [0] * 5
    for query in queries:
        sql = query.draw(random.Random(f"{args.draw} {query.name}"), args.rows)
        connections[0].execute(sql)
        began = cluster_seconds(cluster)
        with ThreadPoolExecutor(args.clients) as clients:
            list(clients.map(lambda connection: connection.execute(sql), connections))
        seconds = (cluster_seconds(cluster) - began) / args.clients
        sizes = [int(size) for size in connections[0].execute(LAST_QUERY_BYTES).fetchone()]
        duckdb_seconds = 0
        if reference:
            reference.execute(sql).fetchall()
            began = time.process_time()
            reference.execute(sql).fetchall()
            duckdb_seconds = time.process_time() - began
        figures = [*sizes, seconds, duckdb_seconds]
        print_row(query.name, query.weight, *figures)
        deck = [total + query.weight * figure for total, figure in zip(deck, figures)]
    print_row("a deck", sum(query.weight for query in queries), *deck)


if __name__ == "__main__":
    main()
