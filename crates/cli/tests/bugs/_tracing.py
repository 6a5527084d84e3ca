"""For the reproductions that tamper with system calls."""

import time
from contextlib import suppress
from pathlib import Path


def await_tracer(process, seconds=30):
    """Waits until a tracer has attached to every thread."""
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        with suppress(OSError):
            if all("TracerPid:\t0\n" not in it.read_text() for it in Path(f"/proc/{process['pid']}/task").glob("*/status")):
                return
        time.sleep(0.05)
