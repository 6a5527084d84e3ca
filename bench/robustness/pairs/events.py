"""What an operator, or bad luck, does to the cluster while the lanes run."""

import os
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from random import Random

import psycopg
from harness.cluster import Cluster, Process
from harness.processes import paused, wait_for

from .feed import Feed
from .lane import RETRYABLE, Lane, Run, timestamp
from .schema import PROTECTED

MAX_HOSTS = 8
COMMAND_SECONDS = 300
SECOND_PORT = 14000
OUTCOME_UNKNOWN = "before a failover or a time-out"
GROUPS = "SELECT rolname, rsgname FROM pg_roles r JOIN pg_resgroup g ON g.oid = rolresgroup ORDER BY 1"


class Failed(Exception):
    pass


def command(cluster: Cluster, *words: str) -> None:
    done = cluster.command(*words, timeout=COMMAND_SECONDS)
    if done.returncode and OUTCOME_UNKNOWN in done.stderr:
        done = cluster.command(*words, timeout=COMMAND_SECONDS)
    if done.returncode:
        raise Failed(f"{' '.join(words)}: {done.stderr}")


class Events:
    def __init__(self, run: Run, cluster: Cluster, lanes: list[Lane], feed: Feed, random: Random) -> None:
        self.run = run
        self.cluster = cluster
        self.lanes = lanes
        self.feed = feed
        self.random = random
        self.archive = str(run.folder / "archive")
        self.hosts = sorted({process["host"] for process in cluster.processes()})
        self.hosts_ever = len(self.hosts)
        self.archived_since = 0.0
        self.ended = threading.Event()

    def repeat(self, names: list[str]) -> None:
        while names and not self.ended.wait(self.random.uniform(1, 5)):
            self.play(self.random.choice(names))

    def play(self, name: str) -> None:
        print(timestamp(time.time()), name, flush=True)
        try:
            getattr(self, name)()
            self.run.tally[name] += 1
        except (Failed, RuntimeError, psycopg.Error, subprocess.SubprocessError) as error:
            if not (isinstance(error, psycopg.Error) and error.sqlstate in RETRYABLE):
                self.run.report(f"{name} failed", str(error))

    def end_lanes(self) -> None:
        self.run.ended.set()
        for thread in (*self.feed.threads, *(lane.thread for lane in self.lanes)):
            thread.join()

    def start_archive(self) -> None:
        self.archive_command("set", "--to", self.archive)
        command(self.cluster, "backup")
        self.archived_since = time.time()

    def resize(self) -> None:
        """Adds or retires a host, and pauses again and again while rows move."""
        command(self.cluster, "rebalance", "--throttle", str(self.random.choice((10, 30, 100))))
        retiring = None
        if len(self.hosts) > 3 and (self.random.random() < 0.6 or self.hosts_ever == MAX_HOSTS):
            host = self.hosts.pop(self.random.randrange(3, len(self.hosts)))
            retiring = subprocess.Popen([self.cluster.program, "retire", "--dir", self.cluster.dir, "--host", host], stdout=subprocess.DEVNULL)
        elif self.hosts_ever < MAX_HOSTS:
            self.hosts.append(f"h{self.hosts_ever}")
            self.hosts_ever += 1
            command(self.cluster, "up", "--detach", "--hosts", str(len(self.hosts)))
        for _ in range(8):
            command(self.cluster, "rebalance", "--pause")
            self.ended.wait(self.random.uniform(0, 4))
            self.cluster.command("rebalance", "--resume", "--timeout", str(self.random.randint(1, 3)))
        command(self.cluster, "rebalance", "--throttle", "100")
        command(self.cluster, "rebalance")
        if retiring and retiring.wait(COMMAND_SECONDS):
            raise Failed("retire")

    def kill(self) -> None:
        self.kill_in(self.cluster)

    def kill_in(self, cluster: Cluster) -> None:
        """Kills a process, which its host starts again."""
        role = self.random.choice(("coordinator", "standby", "primary", "primary", "primary", "mirror"))
        if cluster.status()["healthy"]:
            cluster.signal([self.random.choice(cluster.processes(role=role))])

    def pause(self) -> None:
        """Stops a host for long enough to lose its roles."""
        if self.cluster.status()["healthy"]:
            with paused(*(process["pid"] for process in self.cluster.processes(host=self.random.choice(self.hosts)))):
                time.sleep(self.random.uniform(2, 9))

    def damage(self) -> None:
        """Overwrites a byte in some files of one host, which clones and history may share."""
        files = [path for folder in ("files", "history") for path in self.cluster.dir.glob(f"h1/segment-*/{folder}/**/*")]
        for path in self.random.sample(files, min(len(files), 10)):
            with suppress(OSError), path.open("r+b") as file:
                file.seek(self.random.randrange(path.stat().st_size or 1))
                file.write(b"?")

    def fill(self) -> None:
        """Another program takes all of the disk, or nearly all, for a while."""
        self.run.has_filled_disk = True
        ballast = self.cluster.dir.parent / "ballast"
        left = self.random.choice((0, 8, 24, 40)) << 20
        with ballast.open("wb") as file, suppress(OSError):
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(ballast).free - left)
        self.ended.wait(self.random.uniform(2, 12))
        ballast.unlink()
        self.ended.wait(25)

    @contextmanager
    def second_cluster(self) -> Iterator[Cluster]:
        hosts, segments = self.random.choice(((2, 1), (3, 1), (3, 2), (3, 3)))
        with Cluster(hosts=hosts, segments_per_host=segments, port=SECOND_PORT, program=self.cluster.program) as second:
            yield second
            if "panicked" in second.logs():
                raise Failed("the second cluster panicked")

    def archive_command(self, *words: str) -> None:
        subprocess.run([self.cluster.program, "archive", *words, "--dir", self.cluster.dir], check=True, stdout=subprocess.DEVNULL)

    def gap(self) -> None:
        """Leaves a gap in the archive, and prunes what lies before it."""
        self.archive_command("stop")
        time.sleep(3)
        self.start_archive()
        self.archive_command("prune", "--before", timestamp(self.archived_since))

    def archived_moment(self) -> float:
        moment = self.random.uniform(max(self.archived_since, time.time() - 40), time.time())
        command(self.cluster, "backup")
        return moment

    def check_copy(self, what: str, copy: Cluster, earliest: float, latest: float | None = None) -> None:
        self.feed.check_copy(what, copy.dsn, earliest, latest)
        for lane in self.lanes:
            with lane.connect_to(copy.dsn) as db:
                lane.check_past(what, lane.state_in(db), earliest, latest or time.time())
                lane.check_invariants(db)
                db.execute(f"SET ROLE lane{lane.number}")
                lane.check_past(what, lane.state_in(db, is_bound=True), earliest, latest or time.time())

    def restore(self) -> None:
        moment = self.archived_moment()
        with self.second_cluster() as second:
            killer = threading.Timer(self.random.random(), self.kill_in, [second])
            killer.start()
            command(second, "restore", "--from", self.archive, "--at", timestamp(moment))
            killer.join()
            self.check_copy("a restore", second, moment, moment)
            command(second, "rebalance")
            self.check_copy("a restore that has spread", second, moment, moment)
            with self.cluster.connect() as first, second.connect() as restored:
                if first.execute(GROUPS).fetchall() != restored.execute(GROUPS).fetchall():
                    raise Failed("the resource groups differ")

    def restore_table(self) -> None:
        moment = self.archived_moment()
        lane = self.random.choice(self.lanes)
        table = self.random.choice(PROTECTED)
        with lane.connect_to(self.cluster.dsn) as db:
            db.execute("DROP TABLE IF EXISTS restored")
        names = ("--database", lane.family.database, "--table", f"{lane.family.name}.{table}", "--as", f"{lane.family.name}.restored")
        command(self.cluster, "restore", "--from", self.archive, "--at", timestamp(moment), *names)
        with lane.connect_to(self.cluster.dsn) as db:
            db.execute(f"SET ROLE lane{lane.number}")
            lane.check_past("a restored table", lane.state_in(db, {table: "restored"}, is_bound=True), moment, moment)

    def follow(self) -> None:
        """A transaction on the follower stays open while it catches up."""
        lane = self.random.choice(self.lanes)
        with self.second_cluster() as second:
            command(second, "restore", "--from", self.archive, "--follow")
            for _ in range(3):
                reader = lane.connect_to(second.dsn)
                reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
                shown = lane.state_in(reader)
                self.ended.wait(3)
                if self.random.random() < 0.3:
                    self.gap()
                moment = time.time()
                command(self.cluster, "backup")
                command(second, "restore", "--from", self.archive, "--follow")
                self.check_copy("a follower", second, moment)
                if lane.state_in(reader) != shown:
                    raise Failed(f"a follower's snapshot of {lane.name} has changed")
                reader.close()
                self.kill_in(second)

    def dump(self) -> None:
        moment = time.time()
        dumped = subprocess.run(["pg_dumpall", "-d", self.cluster.dsn], capture_output=True, text=True)
        if dumped.returncode:
            self.run.tally[f"no dump: {dumped.stderr[:150]}"] += 1
            return
        with self.second_cluster() as second:
            loaded = subprocess.run(["psql", "-Xq", second.dsn], input=dumped.stdout, capture_output=True, text=True)
            if errors := [line for line in loaded.stderr.splitlines() if "ERROR" in line and '"ledgerline" already exists' not in line]:
                (self.run.folder / "dump.sql").write_text(dumped.stdout)
                raise Failed("\n".join(errors[:5]))
            self.check_copy("a dump", second, moment)

    def await_health(self) -> None:
        if not wait_for(lambda: self.cluster.status()["healthy"], COMMAND_SECONDS, every=0.5):
            raise Failed("the cluster is not healthy")

    def swap_folders(self, copies: list[Process], keep_as: str, put_back: str | None = None) -> None:
        self.cluster.signal(copies, signal.SIGSTOP)
        for copy in copies:
            os.rename(copy["dir"], self.cluster.dir.parent / f"{keep_as}-{copy['host']}")
            if put_back:
                shutil.copytree(self.cluster.dir.parent / f"{put_back}-{copy['host']}", copy["dir"])
        self.cluster.signal(copies)

    def rollback(self) -> None:
        """Ends the lanes. A segment loses both of its disks, and after the rollback they return, one at a time."""
        if self.random.random() < 0.7:
            command(self.cluster, "rebalance", "--throttle", "5")
            command(self.cluster, "up", "--detach", "--hosts", str(len(self.hosts) + 1))
            time.sleep(self.random.uniform(0, 12))
        earliest = time.time()
        command(self.cluster, "backup")
        self.archive_command("stop")
        latest = time.time()
        time.sleep(5)
        self.end_lanes()
        segment = self.random.randrange(3)
        self.await_health()
        lost = self.cluster.processes(segment=segment)
        self.swap_folders(lost, keep_as="lost")
        self.archive_command("set", "--to", self.archive)
        wait_for(lambda: "--accept-loss" in self.cluster.command("rollback").stderr, 60, every=1)
        command(self.cluster, "rollback", "--accept-loss")
        self.check_copy("a rollback", self.cluster, earliest, latest)
        for old in lost:
            self.await_health()
            self.swap_folders(self.cluster.processes(segment=segment, host=old["host"]), keep_as="replaced", put_back="lost")
            self.check_copy("a rollback whose old disk is back", self.cluster, earliest, latest)
        command(self.cluster, "rebalance", "--throttle", "100")
        command(self.cluster, "rebalance")
        self.check_copy("a rollback whose old disk is back", self.cluster, earliest, latest)
        self.go_on_with(self.cluster)

    def promote(self) -> None:
        """Ends the lanes on the first site, and has them go on at a second."""
        with self.second_cluster() as second:
            command(second, "restore", "--from", self.archive, "--follow")
            self.resize()
            self.end_lanes()
            command(self.cluster, "backup")
            command(second, "promote")
            self.check_copy("a promoted site", second, time.time())
            self.go_on_with(second)

    def go_on_with(self, cluster: Cluster) -> None:
        """Runs the lanes for a while on a cluster whose rows have been checked."""
        self.run.dsn = cluster.dsn
        self.run.ended.clear()
        for lane in self.lanes:
            lane.adopt_rows()
        for lane in self.lanes:
            lane.start()
        self.feed.start()
        time.sleep(20)
        self.feed.await_catch_up(may_have_stopped=cluster is self.cluster)
        self.end_lanes()
