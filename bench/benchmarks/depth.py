#!/usr/bin/env python3
"""What a segment of hundreds of gigabytes and years of age implies, without the gigabytes or the years.

  files    One segment gets as many files as 417 GB would have: real ones, with footers and sketches, but few rows.
           It is queried, changed, compacted, restarted, failed over, copied to a new mirror and joined by its old copy.
  commits  A year of nightly loads, then small commits without pause. Logs and memory must level off.
  cold     Scans of files that have been dropped from the page cache, beside a client whose queries are short.

Every answer and every memory cap is checked. Builds nothing.
"""

import argparse
import os
import re
import signal
import statistics
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

import psycopg
sys.path.append(str(Path(__file__).resolve().parents[1]))

import servers

# Two blocks, which is the least that has a sketch.
FILE_ROWS = 8192
FILES_A_NIGHT = 300
TIMEOUT_SECONDS = 1800
MIB = 1 << 20


class Client:
    """Repeats a statement that a failover has interrupted, so it suits only those that can be repeated."""

    def __init__(self, cluster):
        self.dsn, self.connection = cluster.dsn, None

    def run(self, sql, expected=None):
        deadline = time.monotonic() + 60
        while True:
            try:
                if not self.connection or self.connection.closed:
                    self.connection = psycopg.connect(self.dsn, autocommit=True, prepare_threshold=None)
                cursor = self.connection.execute(sql)
                break
            except psycopg.Error as error:
                if not (error.sqlstate or "08").startswith(("08", "40001", "57P")) or time.monotonic() > deadline:
                    raise
                time.sleep(0.05)
        assert expected is None or (row := cursor.fetchone()) == expected, f"{sql} gave {row}, not {expected}"

    def seconds(self, sql, expected=None):
        began = time.monotonic()
        self.run(sql, expected)
        return time.monotonic() - began

    def report(self, what, sql, expected=None, times=21):
        seconds = [self.seconds(sql, expected) for _ in range(times)]
        print(f"  {what}: first {seconds[0] * 1000:.1f} ms, median {statistics.median(seconds) * 1000:.1f} ms", flush=True)


@contextmanager
def stage(cluster, what):
    """Prints how long it took, and the peak memory of the copies that are running at its end."""
    began = time.monotonic()
    yield
    seconds, copies = time.monotonic() - began, [p for p in cluster.status()["processes"] if p["segment"] is not None]
    peak = max(servers.peak_bytes(copy["pid"]) or 0 for copy in copies)
    print(f"{what}: {seconds:.1f} s; largest peak of a copy {peak // MIB} MiB", flush=True)
    assert peak <= copies[0]["memory_cap_bytes"], "a copy passed its cap"


def wait_until(what, condition):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        assert time.monotonic() < deadline, f"waited in vain until {what}"
        time.sleep(0.2)


def copies(cluster):
    return [process for process in cluster.status()["processes"] if process["pid"] and process["role"] in ("primary", "mirror")]


def data_files(copy):
    return list(Path(copy["dir"], "files").glob("*"))


def bytes_of(paths):
    total = 0
    for path in paths:
        with suppress(FileNotFoundError):
            total += path.stat().st_size
    return total


def resident_mib(process):
    return int(re.search(r"VmRSS:\s*(\d+)", Path(f"/proc/{process['pid']}/status").read_text())[1]) >> 10


def files(cluster, args):
    client, rows = Client(cluster), args.files * FILE_ROWS
    others = "".join(f", (n / 4096 + {column})::int AS c{column}" for column in range(args.columns - 3))
    # One key, so that one segment gets every row.
    select = lambda first, last: f"SELECT 1 AS k, n, 'scanner ' || n / 100000 AS s{others} FROM generate_series({first}::bigint, {last}) n"
    with stage(cluster, f"load {args.files} files of {args.columns} columns, and {args.tables} small tables"):
        client.run(f"CREATE TABLE t AS {select(1, 0)} DISTRIBUTED BY (k); SET ledgerline.file_rows = {FILE_ROWS - 100}")
        for first in range(0, rows, FILES_A_NIGHT * FILE_ROWS):
            client.run(f"INSERT INTO t SELECT * FROM ({select(first, min(first + FILES_A_NIGHT * FILE_ROWS, rows) - 1)} LIMIT {rows}) one_source")
        client.run("RESET ledgerline.file_rows; CREATE TABLE diary (k int) DISTRIBUTED BY (k)")
        for table in range(args.tables):
            client.run(f"CREATE TABLE small_{table} AS {select(1, 100)} DISTRIBUTED BY (k)")
    # Fewer than a quarter of the rows, so that no file is rewritten and the bitmaps stay.
    part_rows = args.holed_rows // 10
    with stage(cluster, f"load {args.holed_rows} narrow rows, and delete a fifth"):
        client.run("CREATE TABLE holed (k int, part int, fifth int) DISTRIBUTED BY (k)")
        for part in range(10):
            client.run(f"INSERT INTO holed SELECT 1, {part}, n % 5 FROM generate_series(1, {part_rows}) n")
            client.run(f"DELETE FROM holed WHERE part = {part} AND fifth = 0")

    def check():
        client.run("SELECT count(*), sum(n) FROM t WHERE n >= 0", (rows, rows * (rows - 1) // 2))
        client.run("SELECT count(*) FROM holed", (10 * (part_rows - part_rows // 5),))

    def ask_and_change():
        client.report("plan", "EXPLAIN SELECT count(*) FROM t a JOIN t b USING (n)")
        client.report("one row", f"SELECT n FROM t WHERE n = {rows // 2}", (rows // 2,))
        client.report("update one row", f"UPDATE t SET s = 'seen' WHERE n = {rows // 3}")
        client.report("commit to another table", "INSERT INTO diary VALUES (1)")

    largest = max((copy for copy in copies(cluster) if copy["role"] == "primary"), key=lambda copy: len(data_files(copy)))
    members = lambda: [copy for copy in copies(cluster) if copy["segment"] == largest["segment"]]
    print(f"  {len(data_files(largest))} files, and a log of {bytes_of([Path(largest['dir'], 'log')]) / MIB:.1f} MiB")
    with stage(cluster, "restart, until a commit"):
        subprocess.run([args.ledgerline, "down", "--dir", cluster.folder], stdout=subprocess.DEVNULL)
        servers.up(args, cluster.folder)
        client.run("INSERT INTO diary VALUES (1)")
    print(f"  its copies hold {[resident_mib(copy) for copy in members()]} MiB")
    with stage(cluster, "single statements, while the files are verified"):
        ask_and_change()
    with stage(cluster, "40 clients scan and write"), ThreadPoolExecutor(40) as pool:
        def work(number):
            other = Client(cluster)
            for _ in range(3):
                other.run("INSERT INTO t (k, n) VALUES (1, -1)")
                other.run(f"SELECT count(*) FROM t WHERE n >= 0 AND n % 4096 = {number}", (rows // 4096,))
        list(pool.map(work, range(40)))
    with stage(cluster, "delete a file's worth from ten files, and compact"):
        client.run(f"BEGIN; CREATE TEMP TABLE moved AS SELECT * FROM t WHERE n BETWEEN 0 AND {10 * FILE_ROWS} AND n % 10 = 0")
        client.run("DELETE FROM t WHERE n IN (SELECT n FROM moved); INSERT INTO t SELECT * FROM moved; COMMIT")
        client.run("VACUUM t")
        check()

    wait_until("the cluster is healthy", lambda: cluster.status()["healthy"])
    lost = next(copy["host"] for copy in members() if copy["role"] == "primary")
    victims = [process["pid"] for process in cluster.status()["processes"] if process["host"] == lost]
    with stage(cluster, f"lose the primary's host {lost}, until a read"):
        for pid in victims:
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        client.run("SELECT n FROM t WHERE n = 7", (7,))
    with stage(cluster, "and then until a commit"):
        client.run("INSERT INTO diary VALUES (1)")
    with stage(cluster, "copy to a new mirror"):
        ask_and_change()
        wait_until("the new mirror is whole", lambda: len({len(data_files(copy)) for copy in members()}) == 1)
    with stage(cluster, "the old copy returns, until healthy"):
        servers.up(args, cluster.folder)
        wait_until("the cluster is healthy", lambda: cluster.status()["healthy"])
    with stage(cluster, "check"):
        check()


def commits(cluster, args):
    def report(when):
        processes = cluster.status()["processes"]
        coordinators = [process for process in processes if process["role"] in ("coordinator", "standby")]
        sizes = {
            "segment log": max(bytes_of([Path(copy["dir"], "log")]) for copy in copies(cluster)) / MIB,
            "coordinator's folder": max(bytes_of(Path(process["dir"]).rglob("*")) for process in coordinators) / MIB,
            "text logs": bytes_of(cluster.folder.glob("*/logs/*")) / MIB,
            "resident copy": max(map(resident_mib, copies(cluster))),
            "resident coordinator": max(map(resident_mib, coordinators)),
        }
        most_files = max(len(data_files(copy)) for copy in copies(cluster))
        print(f"{when}: {most_files} files; MiB:", ", ".join(f"{what} {size:.1f}" for what, size in sizes.items()), flush=True)

    client = Client(cluster)
    client.run("CREATE TABLE month (day int, n bigint, hash text) DISTRIBUTED BY (n); CREATE TABLE diary (n int)")
    for day in range(1, args.nights + 1):
        client.run(f"CREATE TABLE staged AS SELECT {day} AS day, n, md5(n || '/{day}') FROM generate_series(1, 20000) n")
        client.run(f"INSERT INTO month SELECT * FROM staged; DROP TABLE staged; DELETE FROM month WHERE day <= {day - 30}")
        if day % (args.nights // 5) == 0:
            report(f"night {day}")
    client.run("SELECT count(*), min(day) FROM month", (30 * 20000, args.nights - 29))

    def clerk(count):
        other = Client(cluster)
        for n in range(count):
            other.run(f"INSERT INTO diary VALUES ({n})")

    each = args.commits // 8 // 32
    for eighth in range(1, 9):
        with ThreadPoolExecutor(32) as pool:
            list(pool.map(clerk, [each] * 32))
        report(f"{eighth * each * 32} commits")
    client.run("SELECT count(*), sum(n) FROM diary", (8 * 32 * each, 8 * 32 * each * (each - 1) // 2))
    assert cluster.check_processes()


def cold(cluster, args):
    client, rows, epoch = Client(cluster), args.cold_rows, cluster.status()["epoch"]
    noise = "".join(f", (n * {2654435761 + 7919 * column}) % 4294967291 AS c{column}" for column in range(8))
    client.run(f"CREATE TABLE t AS SELECT n{noise} FROM generate_series(1::bigint, {rows}) n DISTRIBUTED BY (n)")
    client.run("CREATE TABLE small AS SELECT generate_series(1, 100) AS n")
    primaries = [copy for copy in copies(cluster) if copy["role"] == "primary"]
    paths = [path for copy in primaries for path in data_files(copy)]
    bytes_read = lambda: sum(int(re.search(r"read_bytes: (\d+)", Path(f"/proc/{p['pid']}/io").read_text())[1]) for p in primaries)

    ticks = lambda: sum(int(field) for p in primaries for field in Path(f"/proc/{p['pid']}/stat").read_text().split()[13:15])

    def evict():
        for path in paths:
            with suppress(FileNotFoundError), open(path) as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def neighbour(over):
        other, waits = Client(cluster), []
        while not (waits and over.wait(0.005)):
            waits.append(other.seconds("SELECT count(*) FROM small", (100,)))
        return max(waits)

    print(f"{bytes_of(paths) // MIB} MiB on the primaries")
    for columns in (1, 8):
        sql = f"SELECT sum(n), max({' + '.join(f'c{column}' for column in range(columns))}) > 0 FROM t"
        for is_cold in (True, False) * 3:
            if is_cold:
                evict()
            over, before, ticks_before = threading.Event(), bytes_read(), ticks()
            with ThreadPoolExecutor(1) as pool:
                longest_wait = pool.submit(neighbour, over)
                try:
                    seconds = client.seconds(sql, (rows * (rows + 1) // 2, True))
                finally:
                    over.set()
            read, cpu = (bytes_read() - before) // MIB, (ticks() - ticks_before) / os.sysconf("SC_CLK_TCK")
            print(f"{columns + 1} of 9 columns, {'cold' if is_cold else 'warm'}: {seconds:.2f} s, {cpu:.2f} s of CPU, {read} MiB from the disk;", end=" ")
            print(f"the neighbour waited {longest_wait.result() * 1000:.0f} ms at most", flush=True)
    assert cluster.status()["epoch"] == epoch, "a copy was taken for dead"
    assert cluster.check_processes()


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("trial", choices=["files", "commits", "cold"])
    servers.add_cluster_options(parser)
    parser.set_defaults(hosts="3", segments_per_host="1")
    parser.add_argument("--files", type=int, default=9000, help="417 GB is 9,000 full files")
    parser.add_argument("--columns", type=int, default=20)
    parser.add_argument("--tables", type=int, default=2000)
    parser.add_argument("--holed-rows", type=int, default=100_000_000, help="rows of a table with a bit for each in its bitmaps")
    parser.add_argument("--nights", type=int, default=365)
    parser.add_argument("--commits", type=int, default=400_000)
    parser.add_argument("--cold-rows", type=int, default=50_000_000)
    args = parser.parse_args()
    with servers.ledgerline(args) as cluster:
        globals()[args.trial](cluster, args)
        sys.exit("\n".join(cluster.panics()) or None)


if __name__ == "__main__":
    main()
