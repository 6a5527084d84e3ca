"""Gives the scripts in these folders the servers of `harness`, as their command-line options describe them."""

import re
from collections import defaultdict
from contextlib import contextmanager
from pathlib import Path

import harness.cluster
import harness.postgres
from harness.cluster import RELEASE_BUILD
from harness.processes import peak_bytes, pin

CLOSEBENCH = Path(__file__).resolve().parent / "workloads/closebench.py"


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
        return harness.cluster.Cluster(program=self.program, folder=self.folder).status()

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


def add_cluster_options(parser):
    parser.add_argument("--ledgerline", default=RELEASE_BUILD, help="the program")
    parser.add_argument("--dir", help="keep the cluster's data here, and load only if there is none yet")
    parser.add_argument("--hosts", default="4")
    parser.add_argument("--segments-per-host", default="2")
    parser.add_argument("--port", default="9432")
    parser.add_argument("--secure", action="store_true", help="with passwords and TLS, as on real machines")


def described(args, folder, *options):
    secure = ["--authentication", "--tls"] if args.secure else []
    layout = {"hosts": args.hosts, "segments_per_host": args.segments_per_host, "port": args.port}
    return harness.cluster.Cluster(*secure, *options, **layout, program=args.ledgerline, folder=folder)


def up(args, folder, *options):
    described(args, folder, *options).up()


@contextmanager
def ledgerline(args, *options):
    """Starts the cluster that `add_cluster_options` describes. `options` go to `up` as they are."""
    with described(args, args.dir, *options) as cluster:
        yield Cluster(args.ledgerline, cluster.dir)


def postgres():
    """A PostgreSQL with room for a benchmark's data."""
    return harness.postgres.postgres("wal_level=minimal", "max_wal_senders=0", "work_mem=256MB", "shared_buffers=2GB", superuser="postgres")
