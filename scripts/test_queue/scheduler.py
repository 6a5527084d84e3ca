"""Runs cases from one queue, longest first.

The cores are divided into lanes of four, and a case stays in its lane, so its cluster sizes itself for four cores. Most tests
mostly wait, so a lane takes another if their recorded use, with the newcomer's, is within `load`. An empty lane takes any case.
The first case that must wait holds the emptiest lanes, and shorter ones may use the others meanwhile.
journal/one-test-queue.md has the measurements.
"""

import math
import os
import queue
import threading
from collections import deque
from collections.abc import Generator, Iterable
from dataclasses import dataclass, field

from .cases import Case
from .costs import UNRECORDED, Cost
from .execution import IS_ROOT, Execution, Outcome

CORES_PER_LANE = 4
DEFAULT_LOAD = 0.8
MIN_CORES = 0.3
"""What a case counts as using, at least. Even one that mostly waits works in bursts."""
OWN_LANES = {
    "bugs::failover::a-standby-on-a-lossy-link-keeps-its-clients-waiting-for-over-a-minute": 1,
    "bugs::failover::a-standby-on-a-slow-link-keeps-its-clients-waiting": 1,
    "bugs::failover::clients-of-a-host-that-cannot-send-large-packets-wait-for-over-a-minute": 1,
    "bugs::failover::clients-of-a-leader-on-a-slow-link-wait-for-over-a-minute": 1,
    "faults::archive": 2,
    "faults::features": 1,
    "sql::nightly::the_nightly_example_is_right_during_the_close_while_hosts_are_lost": 1,
    "sql::outside::nothing_waits_for_a_peer_that_has_vanished_and_no_write_is_lost_as_roles_go_home": 2,
}
"""These hold many hosts to deadlines while their clients go flat out, so they share their lanes with nobody. They go first."""


@dataclass
class Lane:
    cores: list[int]
    running: dict[Execution, float] = field(default_factory=dict)
    """With the number of cores that each is expected to use."""

    @property
    def load(self) -> float:
        return sum(self.running.values()) / len(self.cores)


def make_lanes() -> list[Lane]:
    """Cores that are left over widen some lanes."""
    cores = sorted(os.sched_getaffinity(0))
    count = max(1, len(cores) // CORES_PER_LANE)
    return [Lane(cores[len(cores) * number // count : len(cores) * (number + 1) // count]) for number in range(count)]


def cores_of(case: Case, costs: dict[str, Cost]) -> float:
    return math.inf if case.original in OWN_LANES else max(MIN_CORES, costs.get(case.original, UNRECORDED).cores)


def place(waiting: Iterable[Case], lanes: list[Lane], costs: dict[str, Cost], load: float) -> tuple[Case, list[Lane]] | None:
    """The first case that can start, and its lanes."""
    free = sorted(lanes, key=lambda lane: lane.load)
    for position, case in enumerate(waiting):
        count = min(OWN_LANES.get(case.original, 1), len(lanes))
        cores = cores_of(case, costs)
        chosen = free[:count]
        if len(chosen) == count and all(not lane.running or lane.load + cores / len(lane.cores) <= load for lane in chosen):
            return case, chosen
        if position == 0:
            free = free[count:]
    return None


def has_fixed_ports(case: Case) -> bool:
    """Without a network each, the reproductions of bugs must take turns."""
    return not IS_ROOT and case.original.startswith("bugs::")


def run(cases: list[Case], costs: dict[str, Cost], load: float, started: list[Execution]) -> Generator[Outcome, None, None]:
    """Yields each outcome as it comes, with those of the cases that were `started` outside the queue."""
    waiting = deque(sorted(cases, key=lambda case: (case.original not in OWN_LANES, -costs.get(case.original, UNRECORDED).seconds)))
    lanes = make_lanes()
    running: set[Execution] = set()
    ended: queue.Queue[tuple[Execution, Outcome]] = queue.Queue()

    def watch(execution: Execution) -> None:
        running.add(execution)
        threading.Thread(target=lambda: ended.put((execution, execution.wait()))).start()

    def startable() -> Iterable[Case]:
        are_ports_taken = any(has_fixed_ports(execution.case) for execution in running)
        return (case for case in waiting if not (are_ports_taken and has_fixed_ports(case)))

    try:
        for execution in started:
            watch(execution)
        while waiting or running:
            if placed := place(startable(), lanes, costs, load):
                case, chosen = placed
                waiting.remove(case)
                execution = Execution(case, [core for lane in chosen for core in lane.cores])
                for lane in chosen:
                    lane.running[execution] = cores_of(case, costs)
                watch(execution)
            else:
                execution, outcome = ended.get()
                running.remove(execution)
                for lane in lanes:
                    lane.running.pop(execution, None)
                yield outcome
    finally:
        for execution in running:
            execution.kill()
