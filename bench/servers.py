"""Throwaway servers for the scripts in these folders: a Ledgerline cluster, and a PostgreSQL 15 to compare it with."""

import json
import os
import re
import shutil
import subprocess
import tempfile
from collections import defaultdict
from contextlib import contextmanager, suppress
from pathlib import Path

RELEASE_BUILD = Path(__file__).resolve().parent.parent / "target/release/ledgerline"
CLOSEBENCH = Path(__file__).resolve().parent / "workloads/closebench.py"
NOBODY = 65534


class Cluster:
    """A running cluster, and the processes that it had when it was first seen."""

    def __init__(self, program, folder):
        self.program, self.folder = program, Path(folder)
        status = self.status()
        self.dsn, self.processes, self.password = status["dsn"], status["processes"], None
        if "authentication = true" in (self.folder / "cluster.toml").read_text():
            self.password = (self.folder / "secrets/password").read_text().strip()
            self.dsn = self.dsn.replace("@", f":{self.password}@")

    def status(self):
        return json.loads(subprocess.check_output([self.program, "status", "--dir", self.folder, "--json"]))

    def has_lost_a_process(self):
        return any(peak_bytes(process["pid"]) is None for process in self.processes)

    def panics(self):
        logs = (log.read_text(errors="replace") for log in self.folder.glob("*/logs/*"))
        return [panic for log in logs for panic in re.findall(r"panicked at .*\n.*", log)]

    def check_processes(self):
        """Prints each role's peak, and returns whether the same processes are still there and all within their caps."""
        peaks, over, lost = defaultdict(list), 0, 0
        for process in self.processes:
            if (peak := peak_bytes(process["pid"])) is None:
                lost += 1
                continue
            peaks[process["role"]].append(peak)
            over += peak > process["memory_cap_bytes"]
        print("peak MiB: " + ", ".join(f"{role} {max(sizes) >> 20}" for role, sizes in peaks.items()), end="; ")
        print(f"all processes together {sum(map(sum, peaks.values())) >> 20}")
        print(f"{over} over their cap, {lost or 'none'} restarted", flush=True)
        return not lost and not over


def peak_bytes(pid):
    """None if the process has gone."""
    try:
        found = re.search(r"VmHWM:\s*(\d+) kB", Path(f"/proc/{pid}/status").read_text())
    except OSError:
        return None
    return found and int(found[1]) << 10


def pin(pids, cores):
    """Threads and processes that start later inherit this."""
    for pid in pids:
        for thread in os.listdir(f"/proc/{pid}/task"):
            with suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread), cores)


def add_cluster_options(parser):
    parser.add_argument("--ledgerline", default=RELEASE_BUILD, help="the program")
    parser.add_argument("--dir", help="keep the cluster's data here, and load only if there is none yet")
    parser.add_argument("--hosts", default="4")
    parser.add_argument("--segments-per-host", default="2")
    parser.add_argument("--port", default="9432")
    parser.add_argument("--secure", action="store_true", help="with passwords and TLS, as on real machines")


def up(args, folder, *options):
    layout = ["--hosts", args.hosts, "--segments-per-host", args.segments_per_host, "--port", args.port]
    layout += ["--authentication", "--tls"] if args.secure else []
    subprocess.run([args.ledgerline, "up", "--dir", folder, *layout, *options, "--detach"], check=True, stdout=subprocess.DEVNULL)


@contextmanager
def ledgerline(args, *options):
    """Starts the cluster that `add_cluster_options` describes. `options` go to `up` as they are."""
    with tempfile.TemporaryDirectory(prefix="ledgerline-") as scratch:
        folder = args.dir or f"{scratch}/cluster"
        up(args, folder, *options)
        try:
            yield Cluster(args.ledgerline, folder)
        finally:
            subprocess.run([args.ledgerline, "down", "--dir", folder], stdout=subprocess.DEVNULL)


@contextmanager
def postgres():
    """Yields the DSN of an empty PostgreSQL, which listens only on a socket in its own folder."""
    programs = Path(os.environ.get("PG_BIN", "/usr/lib/postgresql/15/bin"))
    folder = tempfile.mkdtemp(prefix="postgres-")
    # PostgreSQL refuses to run as root.
    user = NOBODY if os.geteuid() == 0 else None
    if user:
        os.chown(folder, user, user)

    def run(program, *arguments):
        command = [programs / program, "-D", f"{folder}/data", *arguments]
        subprocess.run(command, user=user, cwd=folder, check=True, stdout=subprocess.DEVNULL)

    settings = "listen_addresses= fsync=off wal_level=minimal max_wal_senders=0 timezone=UTC jit=off work_mem=256MB shared_buffers=2GB"
    try:
        run("initdb", "-U", "postgres", "-A", "trust", "--locale=C", "-E", "UTF8", "--no-sync")
        run("pg_ctl", "start", "-l", "log", "-o", f"-k {folder} -p 5432" + "".join(f" -c {each}" for each in settings.split()))
        try:
            yield f"host={folder} port=5432 user=postgres dbname=postgres"
        finally:
            run("pg_ctl", "stop", "-m", "immediate")
    finally:
        shutil.rmtree(folder)
