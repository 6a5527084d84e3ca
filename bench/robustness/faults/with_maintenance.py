"""A trial with both sets of clients in which hosts are drained and upgraded, and copies and coordinators move.

Each is first done alone, when it may roll nothing back. Then each fault strikes while one is under way.
"""

import argparse
import itertools
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg

from .rig import HOSTS, Rig, Stuck
from .trial import BALLAST, conclude, problems_of_the_copies
from .with_features import record_and_judge
from .with_growth import GrowthFault


class MaintenanceFault(GrowthFault):
    def strike(self, fault: tuple[str, ...]) -> None:
        """Roles are changing, so it cannot be told whose sessions the fault will end. Service must still resume in time."""
        self.line["is_planned"] = not fault
        if fault:
            self.line["spares_readers"] = False
            time.sleep(self.random.uniform(0, 2))
            getattr(self, fault[0])(*fault[1:])
            self.rig.start(*self.rig.names)

    def drain(self, host: str, *fault: str) -> None:
        """The steps of a rolling upgrade. The host comes back with the program under test."""
        self.is_outright = True
        self.hit_host(host)
        with ThreadPoolExecutor() as threads:
            drained = threads.submit(self.command, "drain", "--host", host)
            self.strike(fault)
            drained.result()
        self.rig.kill_hosts(host)
        self.rig.programs.pop(host, None)
        self.rig.start(host)
        self.command("undrain", "--host", host)

    def raise_version(self) -> None:
        self.strike(())
        self.command("raise-version")

    def move_copy(self, role: str, *fault: str) -> None:
        """`rebalance` then moves some copy back."""
        source = self.having(role)["host"]
        homes = {it["host"] for it in self.processes if it["segment"] == self.segment}
        target = self.random.choice([host for host in HOSTS if host not in homes])
        with psycopg.connect(self.rig.dsn, autocommit=True) as session:
            session.execute("SELECT gp_move_home(%s, %s, %s)", [self.segment, source, target])
        self.strike(fault)
        self.command("rebalance")

    def move_standby(self) -> None:
        """To the plain host and back, since the faults expect the coordinators where they were. `die_in_a_move` adds a death."""
        self.strike(())
        home = self.hit(self.having("standby"))["host"]
        for source, target in (home, HOSTS[-1]), (HOSTS[-1], home):
            self.move_coordinator(source, target, via=self.host("leader"))
            if not any((it["role"], it["host"]) == ("standby", target) for it in self.rig.await_health()["processes"]):
                raise Stuck(f"the cluster is called healthy, but no standby has come to {target}")


def with_maintenance(plan: list[list[str]], is_upgrade: bool) -> list[list[str]]:
    """The first host is upgraded alone, so that every fault meets both builds."""
    drains = [["drain", host] for host in HOSTS]
    moves = [["move_copy", "primary"], ["move_copy", "mirror"]]
    changes = itertools.cycle([drains[1], moves[0], drains[3], moves[1], drains[0]])
    struck = [[*change, *fault] for change, fault in zip(changes, plan)]
    last_drains = [*drains[1:], ["raise_version"]] if is_upgrade else drains[2:]
    return [drains[0], *moves, ["move_standby"], *struck, *last_drains]


def run(args: argparse.Namespace, folder: str, seed: str, plan: list[list[str]]) -> None:
    rig = Rig(args.old_build or args.ledgerline, folder, segments_per_host=args.segments_per_host, has_load_folder=True)
    rig.programs = dict.fromkeys(HOSTS, rig.program)
    rig.program = args.ledgerline
    with psycopg.connect(rig.dsn, autocommit=True) as session:
        session.execute(BALLAST)
    recording, _, faults, problems, tally = record_and_judge(rig, seed, with_maintenance(plan, bool(args.old_build)), MaintenanceFault)
    conclude(rig, recording, faults, (problems or problems_of_the_copies(rig)) + rig.stop(), tally)
