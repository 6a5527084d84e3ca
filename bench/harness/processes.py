"""Signals, waits and measurements, for processes that the harness started."""

import os
import re
import signal
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import TypeVar

T = TypeVar("T")
QUOTA_PERIOD_MICROSECONDS = 10_000


def wait_for(condition: Callable[[], T], seconds: float, every: float = 0.05) -> T | None:
    """The condition's first true value, or None."""
    deadline = time.monotonic() + seconds
    while not (value := condition()) and time.monotonic() < deadline:
        time.sleep(every)
    return value or None


def send(number: int, pids: Iterable[int]) -> None:
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, number)


def thread_states(pid: int) -> set[str]:
    with suppress(OSError):
        return {stat.read_text().rpartition(") ")[2][0] for stat in Path(f"/proc/{pid}/task").glob("*/stat")}
    return {"?"}


def has_stopped(pid: int) -> bool:
    """Whether none of its threads can run. One thread takes SIGSTOP, and the others work on until it has had a processor."""
    return thread_states(pid) <= set("TtZX")


def kill(*pids: int) -> None:
    send(signal.SIGKILL, pids)
    wait_for(lambda: all(thread_states(pid) <= set("ZX") for pid in pids), 5, every=0.005)


@contextmanager
def paused(*pids: int) -> Iterator[None]:
    try:
        send(signal.SIGSTOP, pids)
        wait_for(lambda: all(thread_states(pid) <= set("TZX") for pid in pids), 5, every=0.005)
        yield
    finally:
        send(signal.SIGCONT, pids)


def peak_bytes(pid: int) -> int | None:
    """The peak resident size, or None if the process has gone."""
    with suppress(OSError):
        if found := re.search(r"VmHWM:\s*(\d+) kB", Path(f"/proc/{pid}/status").read_text()):
            return int(found[1]) << 10
    return None


def pin(pids: Iterable[int], cores: Iterable[int]) -> None:
    """Threads and processes that start later inherit this."""
    for pid in pids:
        for thread in os.listdir(f"/proc/{pid}/task"):
            with suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread), cores)


@contextmanager
def limited(pids: Iterable[int], cores: float) -> Iterator[None]:
    """Lets these processes use only so many cores between them. It takes a cgroup, and so root."""
    is_version_1 = Path("/sys/fs/cgroup/cpu/cpu.cfs_quota_us").exists()
    group = Path(tempfile.mkdtemp(prefix="ledgerline-", dir="/sys/fs/cgroup/cpu" if is_version_1 else "/sys/fs/cgroup"))
    quota = round(cores * QUOTA_PERIOD_MICROSECONDS)
    try:
        if is_version_1:
            (group / "cpu.cfs_period_us").write_text(str(QUOTA_PERIOD_MICROSECONDS))
            (group / "cpu.cfs_quota_us").write_text(str(quota))
        else:
            (group / "cpu.max").write_text(f"{quota} {QUOTA_PERIOD_MICROSECONDS}")
        for pid in pids:
            (group / "cgroup.procs").write_text(str(pid))
        yield
    finally:
        for member in (group / "cgroup.procs").read_text().split():
            with suppress(ProcessLookupError):
                (group.parent / "cgroup.procs").write_text(member)
        group.rmdir()


def processor_seconds(pids: Iterable[int]) -> float:
    """What these processes have used so far, to the nanosecond."""
    # This is how Linux numbers the clock of a process, which `clock_getcpuclockid` would give.
    return sum(time.clock_gettime(~pid << 3 | 2) for pid in pids)
