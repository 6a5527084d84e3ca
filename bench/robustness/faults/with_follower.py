"""A trial with both sets of clients on a cluster whose archive a second site follows. Both sites suffer faults, and then the first is lost."""

import argparse
import json
import re
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from random import Random

import psycopg
from harness.cluster import Cluster
from restores.check import judge_follower
from restores.clients import Line, inspect, read_tables

from .repertoire import now
from .rig import Rig, wait_for
from .trial import conclude
from .with_features import record_and_judge

# Hosts, and segments on each: fewer segments than the first site has, as many, and more.
SHAPES = [(3, 1), (4, 2), (5, 2)]
PROMISED_SECONDS = 60
READ_INTERVAL = 1


class SecondSite:
    """Reads a follower, and kills its hosts, until `ending` is set."""

    def __init__(self, cluster: Cluster, random: Random) -> None:
        self.cluster = cluster
        self.random = random
        self.reads: list[Line] = []
        self.problems: list[str] = []
        self.ending = threading.Event()
        self.threads = [threading.Thread(target=self.repeat, args=work) for work in [(self.read, READ_INTERVAL), (self.kill, 15)]]
        for thread in self.threads:
            thread.start()

    def repeat(self, work: Callable[[], None], interval: float) -> None:
        while not self.ending.wait(self.random.uniform(0, 2 * interval)):
            try:
                work()
            except Exception as error:
                self.problems.append(f"at the second site: {error!r}")

    def read(self) -> None:
        line: Line = {"client": "the follower's reader", "began": now()}
        # The tables are not there until the first catch-up that has them.
        excused = [psycopg.OperationalError] if self.reads else [psycopg.OperationalError, psycopg.ProgrammingError]
        with suppress(*excused), self.cluster.connect() as session:
            session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            self.reads.append(line | read_tables(session) | {"earliest": 0, "latest": now()})

    def kill(self) -> None:
        processes = self.cluster.processes()
        host = self.random.choice([None, *sorted({process["host"] for process in processes})])
        self.cluster.signal([process for process in processes if host in (None, process["host"])])
        time.sleep(self.random.uniform(0, 8))
        if not self.cluster.heal():
            self.problems.append("the follower did not become healthy")

    def stop(self) -> None:
        self.ending.set()
        for thread in self.threads:
            thread.join()


def promote(rig: Rig, follower: Cluster) -> Line:
    """The loss is accepted, since a command that refused would hide how much it is. It is judged from the record."""
    lost = now()
    rig.kill_hosts(*rig.names)
    line: Line = {"client": "the promoted follower", "began": lost, "earliest": lost - PROMISED_SECONDS, "latest": now()}
    done = follower.command("promote", "--accept-loss")
    if done.returncode or now() > line["latest"] + PROMISED_SECONDS:
        return line | {"failure": done.stderr or "it took over a minute"}
    with follower.connect() as session:
        return line | inspect(session)


def run(args: argparse.Namespace, folder: str, seed: str, plan: list[list[str]]) -> None:
    random = Random(f"{seed} follower")
    archive = Path(folder, "disks", "archive")
    rig = Rig(args.ledgerline, folder, segments_per_host=args.segments_per_host, has_load_folder=True, settings=f'archive = "{archive}"\n')
    wait_for(lambda: rig.status().get("archive", {}).get("archived_until"), PROMISED_SECONDS, every=0.5)
    hosts, segments_per_host = SHAPES[int(seed.rpartition(".")[2]) % len(SHAPES)]
    with Cluster(hosts=hosts, segments_per_host=segments_per_host, program=args.ledgerline) as follower:
        follower.command("restore", "--from", str(archive), "--follow").check_returncode()
        site = SecondSite(follower, random)
        try:
            recording, features, faults, problems, tally = record_and_judge(rig, seed, plan)
        finally:
            site.stop()
        promotion = promote(rig, follower)
        logs = follower.logs()
    (rig.folder / "follower.log").write_text(logs)
    (rig.folder / "follower.jsonl").write_text("".join(json.dumps(line) + "\n" for line in [*site.reads, promotion]))
    problems += site.problems + re.findall(r"panicked at .*\n.*", logs)
    rig.start(*rig.names)
    if not wait_for(lambda: rig.status().get("fenced"), PROMISED_SECONDS, every=0.5):
        problems.append("the first site came back, and did not see the fence")
    verdict = judge_follower(site.reads, promotion, recording.lines, features.lines)
    conclude(rig, recording, faults, problems + verdict.problems() + rig.stop(), tally + verdict.tally)
