#!/usr/bin/env python3
"""The close on uneven hosts: one machine plays the hosts, each pinned to cores of its own.

It runs with all hosts well, with one on half its processor or a tenth, with that one dead and its copies still being replaced, and
with it dead and the backfill done. Each is run with `mirror_reads` and `weighted_redistribution` off and on, alternately.
`--switches` can also name either alone.

Builds nothing. Halving a host of one core takes a cgroup, and so root. Options that are not listed here go to closebench.py.
"""

import argparse
import ctypes
import json
import os
import random
import re
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections import defaultdict
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1]))

import psycopg
import servers
import harness.benchmark  # noqa: F401
from harness.processes import limited
from servers import pin

LIBC = ctypes.CDLL(None)
CACHESTAT = 451
MIN_SQUEEZED_BYTES = 256 << 10
SQUEEZE_EVERY_SECONDS = 0.1
SWITCHES = {
    "off": "-c ledgerline.disabled_rules=mirror_reads,weighted_redistribution",
    "mirrors": "-c ledgerline.disabled_rules=weighted_redistribution",
    "weights": "-c ledgerline.disabled_rules=mirror_reads",
    "on": "",
}


def pids_on(cluster, host):
    return [process["pid"] for process in cluster.status()["processes"] if process["host"] == host and process["pid"]]


@contextmanager
def halved(pids, cores):
    if len(cores) % 2 == 0:
        pin(pids, cores[: len(cores) // 2])
        try:
            yield
        finally:
            pin(pids, cores)
        return
    with limited(pids, len(cores) / 2):
        yield


def cached_bytes(descriptor):
    whole, counts = (ctypes.c_uint64 * 2)(), (ctypes.c_uint64 * 5)()
    if LIBC.syscall(CACHESTAT, descriptor, whole, counts, 0):
        raise OSError("--page-cache needs Linux 6.5")
    return counts[0] * os.sysconf("SC_PAGE_SIZE")


def squeeze(folder, share):
    """Drops pages of a host's files at random, until the cache holds about that share of what its primaries store."""
    with ExitStack() as stack:
        sizes = {}
        for path in folder.rglob("*"):
            with suppress(OSError):
                if path.is_file() and (size := path.stat().st_size) > MIN_SQUEEZED_BYTES:
                    sizes[stack.enter_context(path.open("rb")).fileno()] = size
        cached = {file: cached_bytes(file) for file in sizes}
        # Half of the files are its mirrors'. Pages that are dirty stay, so it gives up at some point.
        for _ in range(10 * len(sizes)):
            if sum(cached.values()) <= share * sum(sizes.values()) / 2:
                break
            [file] = random.choices(list(cached), list(cached.values()))
            os.posix_fadvise(file, random.randrange(8) * sizes[file] // 8, sizes[file] // 8, os.POSIX_FADV_DONTNEED)
            cached[file] = cached_bytes(file)


@contextmanager
def small_page_cache(cluster, share):
    folders = [Path(process["dir"]) for process in cluster.processes if process["role"] == "host"] if share else []
    done = threading.Event()

    def keep_squeezing():
        while not done.wait(SQUEEZE_EVERY_SECONDS):
            for folder in folders:
                squeeze(folder, share)

    thread = threading.Thread(target=keep_squeezing)
    thread.start()
    try:
        yield
    finally:
        done.set()
        thread.join()


def bytes_read(processes):
    """From the disk, and not from the page cache."""
    total = 0
    for process in processes:
        with suppress(OSError):
            total += int(re.search(r"(?m)^read_bytes: (\d+)", Path(f"/proc/{process['pid']}/io").read_text())[1])
    return total


def processor_seconds(processes):
    """For each host and role."""
    seconds = defaultdict(float)
    for process in processes:
        with suppress(OSError):
            fields = Path(f"/proc/{process['pid']}/stat").read_text().rpartition(")")[2].split()
            seconds[process["host"], process["role"]] += (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
    return seconds


def await_status(cluster, condition):
    while not condition(cluster.status()):
        time.sleep(0.2)


def set_backfill_rate(args, cluster):
    subprocess.run([args.ledgerline, "down", "--dir", cluster.folder], check=True, stdout=subprocess.DEVNULL)
    file = cluster.folder / "cluster.toml"
    file.write_text(f'backfill_rate = "{args.backfill_rate}"\n' + re.sub(r"(?m)^backfill_rate = .*\n", "", file.read_text()))
    servers.up(args, cluster.folder)


def backfilling_copies(cluster):
    with psycopg.connect(cluster.dsn) as connection:
        return connection.execute("SELECT count(*) FROM gp_segment_configuration WHERE backfill_bytes_left > 0").fetchone()[0]


class Bench:
    def __init__(self, args, cluster, closebench, scratch):
        self.args = args
        self.cluster = cluster
        self.closebench = closebench
        self.scratch = scratch
        self.victim = f"h{int(args.hosts) - 1}"
        self.rates = defaultdict(list)
        self.records = []
        self.switches = args.switches.split(",")
        available = sorted(os.sched_getaffinity(0))
        each = len(available) // int(args.hosts)
        if each == 0:
            sys.exit("each host needs a core of its own")
        self.cores = {f"h{host}": available[host * each : (host + 1) * each] for host in range(int(args.hosts))}
        # Otherwise the clients would gain the cores that the victim loses.
        self.client_cores = set(available) - set(self.cores[self.victim])

    def pin_hosts(self):
        for host, cores in self.cores.items():
            pin(pids_on(self.cluster, host), cores)

    def run_close(self, switch, record, *options):
        subprocess.run(
            [*self.closebench, *options, "--record", record, "--dsn", self.cluster.dsn, "run"],
            env=os.environ | {"PGOPTIONS": SWITCHES[switch]},
            preexec_fn=lambda: os.sched_setaffinity(0, self.client_cores),
            check=True,
        )

    def run(self, case, switch):
        record = Path(self.scratch) / f"{len(self.records)}.jsonl"
        self.records.append(record)
        processes = self.cluster.status()["processes"]
        before = processor_seconds(processes)
        read_before = bytes_read(processes)
        self.run_close(switch, record)
        read = bytes_read(processes) - read_before
        used = {key: seconds - before[key] for key, seconds in processor_seconds(processes).items()}
        answers = [json.loads(line) for line in record.open()]
        elapsed = max(answer["ended"] for answer in answers if "sql" in answer)
        rate = sum("rows" in answer for answer in answers) * 3600 / elapsed
        self.rates[case, switch].append(rate)

        def used_by(name):
            return sum(seconds for key, seconds in used.items() if name in key)

        busy = " ".join(f"{used_by(host) / len(cores) / elapsed:.0%}" for host, cores in self.cores.items())
        commits = sorted(answer["ended"] - answer["began"] for answer in answers if answer["name"] == "post") or [0]
        print(
            f"{case:9}{switch:8}{rate:8.0f} an hour in {elapsed:.1f} s; {sum(used.values()):.0f} processor s, "
            f"{used_by('mirror') / sum(used.values()):.0%} on mirrors; read {read / 1e6:.0f} MB; "
            f"{len(commits)} writes, p95 {commits[len(commits) * 95 // 100]:.2f} s; hosts busy {busy}",
            flush=True,
        )

    def alternate(self, case):
        for switch in self.switches:
            if switch != "off":
                # The leader's shares are still those of the last case, and take some seconds to follow the load.
                self.run_close(switch, os.devnull, "--decks", "2", "--read-only")
            self.run(case, switch)

    def kill_victim(self):
        for pid in pids_on(self.cluster, self.victim):
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        is_replaced = lambda process: process["host"] != self.victim or process["role"] != "primary"
        await_status(self.cluster, lambda status: status["takes_writes"] and all(map(is_replaced, status["processes"])))

    def revive_victim(self):
        servers.up(self.args, self.cluster.folder)
        self.pin_hosts()
        is_at_home = lambda status: len(status["processes"]) == len(self.cluster.processes)
        await_status(self.cluster, lambda status: status["healthy"] and is_at_home(status))

    def run_cases(self, cases):
        if "even" in cases:
            self.alternate("even")
        if self.args.host_cores:
            with ExitStack() as limits:
                for host, cores in zip(self.cores, self.args.host_cores):
                    pin(pids := pids_on(self.cluster, host), os.sched_getaffinity(0))
                    limits.enter_context(limited(pids, cores))
                self.alternate("limited")
            self.pin_hosts()
        if "half" in cases:
            with halved(pids_on(self.cluster, self.victim), self.cores[self.victim]):
                self.alternate("half")
        if "tenth" in cases:
            with limited(pids_on(self.cluster, self.victim), len(self.cores[self.victim]) / 10):
                self.alternate("tenth")
        if "dead" in cases:
            for switch in self.switches:
                self.kill_victim()
                self.run("backfill", switch)
                print(f"  {backfilling_copies(self.cluster)} copies were still backfilling at the end", flush=True)
                while backfilling_copies(self.cluster):
                    time.sleep(0.5)
                self.run("dead", switch)
                self.revive_victim()

    def summarise(self):
        medians = {key: statistics.median(rates) for key, rates in self.rates.items()}
        for (case, switch), median in medians.items():
            even = medians.get(("even", switch))
            print(f"{case:9}{switch:8}{median:8.0f} an hour" + (f", {median / even:.0%} of even" if even else ""))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter, allow_abbrev=False)
    servers.add_cluster_options(parser)
    parser.set_defaults(hosts="8", segments_per_host="4")
    parser.add_argument("--rows", default="240000000")
    parser.add_argument("--cases", default="even,half,dead")
    parser.add_argument("--host-cores", type=float, nargs="+", help="one more case, in which each host may use so much of any cores")
    parser.add_argument("--switches", default="off,on")
    parser.add_argument("--backfill-rate", help="such as 2MiB, so that a small copy's backfill lasts for a whole run")
    parser.add_argument("--page-cache", type=float, metavar="SHARE", help="let each host cache only this share of its primaries' files; they must be on a disk")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--no-check", action="store_true", help="do not compare the answers with DuckDB's")
    args, rest = parser.parse_known_args()

    is_loaded = args.dir and Path(args.dir).exists()
    closebench = [sys.executable, servers.CLOSEBENCH, "--rows", args.rows, *rest]
    with tempfile.TemporaryDirectory(prefix="ledgerline-uneven-") as scratch:
        with servers.ledgerline(args) as cluster:
            if not is_loaded:
                subprocess.run([*closebench, "--dsn", cluster.dsn, "load"], check=True)
            if args.backfill_rate:
                set_backfill_rate(args, cluster)
            await_status(cluster, lambda status: status["healthy"])
            cluster.processes = cluster.status()["processes"]
            bench = Bench(args, cluster, closebench, scratch)
            bench.pin_hosts()
            with small_page_cache(cluster, args.page_cache):
                for _ in range(args.repeats):
                    bench.run_cases(args.cases.split(","))
            bench.summarise()
            cluster.processes = [process for process in cluster.processes if process["host"] != bench.victim]
            caps_held = cluster.check_processes()
        if args.no_check:
            sys.exit(not caps_held)
        together = Path(scratch) / "all.jsonl"
        together.write_text("".join(record.read_text() for record in bench.records))
        check = subprocess.run([*closebench, "--record", together, "check"], stdout=subprocess.PIPE, text=True)
        print(*re.findall(r".*(?:wrong|WRONG|failed).*", check.stdout), sep="\n")
        sys.exit(check.returncode or not caps_held)


if __name__ == "__main__":
    main()
