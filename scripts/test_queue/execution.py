"""Runs one case, on the cores that it is given.

As root, a test gets its own network, process ids and temporary folder. So no two tests meet on a port, every process that
a test starts counts towards its processor time, and none outlives it.
"""

import os
import shutil
import signal
import subprocess
import tempfile
import threading
import time
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from .cases import REPOSITORY, Case
from .costs import Cost

LOGS = REPOSITORY / "target/test-logs"
IS_ROOT = os.geteuid() == 0
TEST_TIMEOUT = 1200
# The shell stays as the namespace's first process, and reaps the servers that the test detaches.
ISOLATE = ("unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc", "bash", "-c", 'ip link set lo up && "$@"; exit', "bash")


@dataclass(frozen=True)
class Outcome:
    case: Case
    has_passed: bool
    cost: Cost
    log: Path


class Execution:
    """A case that has been started."""

    def __init__(self, case: Case, cores: list[int], is_background: bool = False) -> None:
        """A case gets a session of its own, unless it is in the background: Linux lets `nice` count only within a session."""
        self.case = case
        self.log = LOGS / f"{case.name.replace('/', '.')[:240]}.log"
        self.scratch = None
        command = ("taskset", "--cpu-list", ",".join(map(str, cores)), *case.command)
        if is_background:
            command = ("nice", "-n19", *command)
        environment = {**os.environ, "CARGO_MANIFEST_DIR": str(case.folder), "INSTA_WORKSPACE_ROOT": str(REPOSITORY)}
        if case.is_build:
            environment = dict(os.environ)
        elif IS_ROOT:
            command = (*ISOLATE, *command)
            self.scratch = environment["TMPDIR"] = tempfile.mkdtemp()
            os.chmod(self.scratch, 0o1777)  # PostgreSQL runs as another user.
        self.began = time.monotonic()
        with self.log.open("wb") as log:
            self.process = subprocess.Popen(
                command,
                cwd=case.folder,
                env=environment,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=not is_background,
                process_group=0 if is_background else None,
            )

    def kill(self) -> None:
        with suppress(ProcessLookupError):
            os.killpg(self.process.pid, signal.SIGKILL)

    def wait(self) -> Outcome:
        timer = threading.Timer(TEST_TIMEOUT, self.kill)
        if not self.case.is_build:
            timer.start()
        _, status, usage = os.wait4(self.process.pid, 0)
        timer.cancel()
        self.process.returncode = os.waitstatus_to_exitcode(status)
        cost = Cost(time.monotonic() - self.began, usage.ru_utime + usage.ru_stime)
        if status:
            with self.log.open("a") as log:
                print(f"It ended with status {self.process.returncode} after {cost.seconds:.0f} s.", file=log)
        # A failed fault check leaves its cluster's logs there.
        if self.scratch and not (status and os.listdir(self.scratch)):
            shutil.rmtree(self.scratch, ignore_errors=True)
        return Outcome(self.case, status == 0, cost, self.log)
