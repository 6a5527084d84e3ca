"""Copies a running host's disk as it is at one instant: `snapshot.py DISK BACKUP PID...`

Most is copied beforehand, so that the host is paused only for what has changed since. The clients are given no excuse for
that pause, so it must be too short to be a failure. That is why this is a process of its own. Among the clients' threads,
on a busy machine, it once took 13 s, and the cluster rightly replaced the host.
"""

import shutil
import signal
import sys
import time
from contextlib import suppress
from pathlib import Path

sys.path[0] = str(Path(__file__).resolve().parents[1])

from faults.rig import paused

# A leader whose host is silent for 1.65 s is replaced, and its last message may be 0.3 s old already.
MAX_PAUSE = 1
ATTEMPTS = 20


class Overdue(Exception):
    pass


def copy_changes(source, target, since):
    """Makes one folder like another, trusting the files that it has unless their originals have changed since then."""
    target.mkdir(mode=source.stat().st_mode & 0o777, exist_ok=True)
    originals = {path.name: path for path in source.iterdir() if source.name != "logs"}
    for copy in target.iterdir():
        if copy.name not in originals:
            shutil.rmtree(copy) if copy.is_dir() else copy.unlink()
    for name, original in originals.items():
        with suppress(FileNotFoundError):
            if original.is_dir():
                copy_changes(original, target / name, since)
            elif original.stat().st_ctime >= since or not (target / name).exists():
                shutil.copy2(original, target / name)


def give_up(*_):
    raise Overdue


def take(disk, backup, pids):
    signal.signal(signal.SIGALRM, give_up)
    for _ in range(ATTEMPTS):
        # A second early, because a file's clock is coarse.
        began = time.time() - 1
        copy_changes(disk, backup, since=0)
        with suppress(Overdue):
            signal.setitimer(signal.ITIMER_REAL, MAX_PAUSE)
            with paused(*pids):
                copy_changes(disk, backup, since=began)
                signal.setitimer(signal.ITIMER_REAL, 0)
                return
        time.sleep(MAX_PAUSE)
    sys.exit(f"this machine is too busy to copy {disk} within a pause of {MAX_PAUSE} s")


if __name__ == "__main__":
    take(Path(sys.argv[1]), Path(sys.argv[2]), list(map(int, sys.argv[3:])))
