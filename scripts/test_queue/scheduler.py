"""Runs cases from one queue, longest first.

The cores are divided into lanes of four, and a case stays in its lane, so its cluster sizes itself for four cores. Most tests
mostly wait, so a lane takes another for as long as the recorded use of those in it is below `load`.
journal/one-test-queue.md has the measurements.
"""

import math
import os
import queue
import threading
from collections import deque
from collections.abc import Generator
from dataclasses import dataclass, field

from .cases import Case
from .costs import UNRECORDED, Cost
from .execution import IS_ROOT, Execution, Outcome

CORES_PER_LANE = 4
DEFAULT_LOAD = 0.65
MIN_CORES = 0.3
"""What a case counts as using, at least. Even one that mostly waits works in bursts."""
OWN_LANES = {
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


def choose_lanes(case: Case, lanes: list[Lane], load: float) -> list[Lane]:
    """Returns none if the case must wait."""
    emptiest = sorted(lanes, key=lambda lane: lane.load)[: OWN_LANES.get(case.name, 1)]
    has_room = all(not lane.running if case.name in OWN_LANES else lane.load < load for lane in emptiest)
    return emptiest if has_room else []


def has_fixed_ports(case: Case) -> bool:
    """Without a network each, the reproductions of bugs must take turns."""
    return not IS_ROOT and case.name.startswith("bugs::")


def run(cases: list[Case], costs: dict[str, Cost], load: float, started: list[Execution]) -> Generator[Outcome, None, None]:
    """Yields each outcome as it comes, with those of the cases that were `started` outside the queue."""
    waiting = deque(sorted(cases, key=lambda case: (case.name not in OWN_LANES, -costs.get(case.name, UNRECORDED).seconds)))
    lanes = make_lanes()
    running: set[Execution] = set()
    ended: queue.Queue[tuple[Execution, Outcome]] = queue.Queue()

    def watch(execution: Execution) -> None:
        running.add(execution)
        threading.Thread(target=lambda: ended.put((execution, execution.wait()))).start()

    def next_case() -> Case | None:
        are_ports_taken = any(has_fixed_ports(execution.case) for execution in running)
        return next((case for case in waiting if not (are_ports_taken and has_fixed_ports(case))), None)

    try:
        for execution in started:
            watch(execution)
        while waiting or running:
            if (case := next_case()) and (chosen := choose_lanes(case, lanes, load)):
                waiting.remove(case)
                execution = Execution(case, [core for lane in chosen for core in lane.cores])
                for lane in chosen:
                    lane.running[execution] = math.inf if case.name in OWN_LANES else max(MIN_CORES, costs.get(case.name, UNRECORDED).cores)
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
