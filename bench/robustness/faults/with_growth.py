"""A trial with both sets of clients in which hosts are added and retired, and each fault strikes while rows are moving."""

import argparse
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from random import Random
from typing import Any

import psycopg

from .repertoire import FULL_DISK_BYTES, OUTRIGHT, Fault
from .rig import HOSTS, PORT, Rig, Stuck, address, wait_for
from .trial import BALLAST, BALLAST_ROWS, conclude
from .with_features import record_and_judge

# These faults of the repertoire suit any number of hosts.
FAULTS = ["kill_process", "pause_process", "kill_host", "pause_host", "cut_host", "lose_disk_after_commit", "kill_everything", "flurry"]
MAX_ADDED_HOSTS = 3
COMMAND_TIMEOUT = 240
# Slow enough for a fault to find the ballast half moved.
THROTTLE_PERCENT = 10
MISPLACED = "SELECT count(*), count(*) FILTER (WHERE ballast.gp_segment_id <> twin.gp_segment_id) FROM ballast JOIN twin USING (n, hash)"


class GrowthFault(Fault):
    # The plan counts on each host being added or retired once.
    MAX_TRIES = 1

    def command(self, verb: str, *options: str) -> None:
        """Any host's folder will do, and a fault may have emptied one."""
        for host in HOSTS * 2:
            words = [self.rig.program, verb, "--dir", self.rig.disk(host), f"--timeout={COMMAND_TIMEOUT}", *options]
            done = subprocess.run(words, capture_output=True, text=True)
            if not done.returncode or "gave up waiting" in done.stderr:
                break
        if done.returncode:
            raise Stuck(f"{verb} failed: {done.stderr[-400:]}")

    def grow(self, *fault: str) -> None:
        host = f"h{len(self.rig.numbers)}"
        self.rig.join(host)

        def add() -> None:
            with psycopg.connect(self.rig.dsn, autocommit=True) as session:
                session.execute("SELECT gp_add_host(%s, %s, %s, %s)", [host, address(host), PORT, self.rig.segments_per_host])
            self.command("rebalance")

        self.resize(add, fault, moves_mirrors_first=True)

    def grow_when_full(self, *fault: str) -> None:
        """The old hosts' disks are 90% full until every row has moved. No statement may get 53100."""
        with self.rig.crowded_disks(0.9, FULL_DISK_BYTES):
            self.grow(*fault)

    def shrink(self, *fault: str) -> None:
        """The host's disk is emptied as soon as the command returns."""
        host = self.random.choice(self.rig.names[len(HOSTS) :])
        self.resize(lambda: self.command("retire", "--host", host), fault)
        self.rig.kill_hosts(host)
        self.rig.wipe(host)
        self.rig.names.remove(host)

    def status_in_mid_move(self) -> dict[str, Any] | None:
        status = self.rig.status()
        is_moving = any(line.startswith("public.ballast is") for line in status.get("moving", []))
        return status if is_moving and status["healthy"] else None

    def has_only_rows_to_move(self) -> bool:
        status = self.rig.status()
        return bool(status.get("moving") and status["healthy"])

    def resize(self, change: Callable[[], None], fault: tuple[str, ...], moves_mirrors_first: bool = False) -> None:
        self.line["moves_rows"] = True
        self.command("rebalance", f"--throttle={THROTTLE_PERCENT}")
        with ThreadPoolExecutor() as threads:
            # A cluster is not healthy while mirrors move, and the ballast would be in place before they are.
            with psycopg.connect(self.rig.dsn) as holder:
                holder.execute("LOCK TABLE ballast IN ROW EXCLUSIVE MODE")
                changed = threads.submit(change)
                if moves_mirrors_first:
                    wait_for(self.has_only_rows_to_move, 60, every=0.2)
            # The lock has cost the ballast its turn, so every other table may move first. The change has its own limit.
            while not (status := self.status_in_mid_move()) and not changed.done():
                time.sleep(0.2)
            self.line["missed"] = not status
            self.processes = (status or self.rig.await_health())["processes"]
            for host in self.rig.names[len(HOSTS) :]:
                self.rig.back_up(host)
            self.segment = self.random.choice([it["segment"] for it in self.processes if it["role"] == "primary"])
            self.is_outright = fault[0] in OUTRIGHT
            getattr(self, fault[0])(*fault[1:])
            self.rig.start(*self.rig.names)
            self.command("rebalance", "--throttle=100")
            changed.result()

    def check_ballast(self) -> None:
        with psycopg.connect(self.rig.dsn, autocommit=True) as session:
            session.execute(BALLAST.replace("ballast", "twin", 1))
            found = session.execute(MISPLACED).fetchone()
        if found != (BALLAST_ROWS, 0):
            raise Stuck(f"the ballast has {found} rows, and rows that are not at home")


def with_resizes(plan: list[list[str]], random: Random) -> list[list[str]]:
    added = 0
    cards: list[list[str]] = []
    for card in plan:
        grows = added == 0 or (added < MAX_ADDED_HOSTS and random.random() < 0.5)
        added += 1 if grows else -1
        cards.append(["shrink" if not grows else "grow" if cards else "grow_when_full", *card])
    return [*cards, ["check_ballast"]]


def run(args: argparse.Namespace, folder: str, seed: str, plan: list[list[str]]) -> None:
    rig = Rig(args.ledgerline, folder, segments_per_host=args.segments_per_host, has_load_folder=True)
    with psycopg.connect(rig.dsn, autocommit=True) as session:
        session.execute(BALLAST)
    recording, _, faults, problems, tally = record_and_judge(rig, seed, with_resizes(plan, Random(f"{seed} growth")), GrowthFault)
    conclude(rig, recording, faults, problems + rig.stop(), tally)
