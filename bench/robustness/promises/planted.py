"""Shows that the checks of `check.py` can fail, by planting one error at a time in the record of a sound run."""

import copy
from collections.abc import Callable
from typing import Any

from . import books
from .check import PROMISED_RECOVERY, is_acknowledged, judge

Line = dict[str, Any]
Plant = Callable[[list[Line], list[Line]], object]

OUTLASTS = "a transaction outlasts a drain, a move or one failure"


def add_fault(record: list[Line], faults: list[Line], seconds: float = 1, **known: object) -> float:
    """Adds the loss of a plain host after all else, and returns when that began."""
    at = max(line["ended"] for line in record) + 1
    faults.append({"what": "planted", "at": at, "until": at + seconds, "healthy": at + seconds, "spares_readers": True, "drops": [], **known})
    return at


def roll_back(code: str, isolation: str | None, delay: float = 0, **fault: object) -> Plant:
    """One more write fails, so long after the start of a new fault, and beside a writer of other rows."""

    def plant(record: list[Line], faults: list[Line]) -> None:
        at = add_fault(record, faults, 1, **fault) + delay
        for writer in books.BOOKKEEPERS[1:]:
            last = [line for line in record if line.get("writer") == writer][-1]
            line = {key: last[key] for key in ("op", "client", "via", "probe", "writer", "kind")}
            # A session from the time of an earlier fault may have been forwarded, which excuses it when the leader is lost.
            line["connected_at"] = at
            line |= {"serial": last["serial"] + 1, "effects": {}, "counts": [], "began": at, "ended": at, "idle_since": at, "is_disconnected": False}
            record.append(line)
        record[-1] |= {"error": {"code": code, "message": "segment 1 is planted"}}
        record[-1] |= {"isolation": isolation} if isolation else {"by_copy": True}

    return plant


def starve(client: str) -> Plant:
    """All the others are served throughout a long fault. Their lines are streams, which have no snapshot to keep."""

    def plant(record: list[Line], faults: list[Line]) -> None:
        at = add_fault(record, faults, PROMISED_RECOVERY + 1)
        stream = next(line for line in record if line["op"] == "stream" and "error" not in line)
        for other in {line["client"] for line in record} - {client}:
            record.append(stream | {"client": other, "began": at, "ended": at + PROMISED_RECOVERY / 2})

    return plant


def double_a_copy(_record: list[Line], faults: list[Line]) -> None:
    faults[0]["copies"]["audit_rates"][-1][0] *= 2


def change_a_copy(_record: list[Line], faults: list[Line]) -> None:
    faults[-1]["copies"]["audit_rates"][0][1] = "planted"


def reads(record: list[Line]) -> list[Line]:
    return [line for line in record if "rows" in line]


def disown_a_commit(record: list[Line], _faults: list[Line]) -> None:
    next(filter(is_acknowledged, record)).update(tag="ROLLBACK")


ERRORS: list[tuple[str, Plant]] = [
    (OUTLASTS, roll_back("40001", "READ COMMITTED")),
    (OUTLASTS, roll_back("40001", "REPEATABLE READ")),
    (OUTLASTS, roll_back("40001", None)),
    (OUTLASTS, roll_back("57P03", "READ COMMITTED")),
    (OUTLASTS, roll_back("40001", "READ COMMITTED", is_planned=True, hits_leader=True)),
    (OUTLASTS, roll_back("40001", "READ COMMITTED", hits_leader=True, locks_pass_on=True)),
    ("nothing is rolled back without a fault or a conflict", roll_back("40001", "REPEATABLE READ", delay=2)),
    ("every client is served in time", starve("streamer")),
    ("every client is served in time", starve("archivist")),
    ("every fault strikes", lambda record, faults: add_fault(record, faults, missed=True)),
    ("all copies of a replicated table are equal", double_a_copy),
    ("all copies of a replicated table are equal", change_a_copy),
    ("an acknowledged commit is in every later read", lambda record, _: reads(record)[-1].update(rows=reads(record)[0]["rows"])),
    ("what was rolled back is never seen", disown_a_commit),
]
# The same plants without their errors, which must not be taken for breaches.
CONTROLS: list[tuple[str, Plant]] = [
    (OUTLASTS, roll_back("40001", "READ COMMITTED", hits_leader=True)),
    ("every client is served in time", starve("nobody")),
]


def misjudged(record: list[Line], faults: list[Line]) -> list[str]:
    def is_caught(promise: str, plant: Plant) -> bool:
        planted = copy.deepcopy((record, faults))
        plant(*planted)
        return promise in judge(*planted).breaches

    wrong = [f"broken before anything was planted: {problem}" for problem in judge(record, faults).problems()]
    wrong += [f"missed: {promise}" for promise, plant in ERRORS if not is_caught(promise, plant)]
    return wrong + [f"found in a control: {promise}" for promise, plant in CONTROLS if is_caught(promise, plant)]
