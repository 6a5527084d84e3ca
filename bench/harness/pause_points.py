"""Holds the tasks of a debug build at the named points of crates/pause-points."""

import tempfile
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

from .processes import wait_for

ARRIVAL_TIMEOUT = 60


class PausePoints:
    """It reaches the processes that are started with `env` among their variables."""

    def __init__(self) -> None:
        self.folder = tempfile.TemporaryDirectory()
        self.env = {"LEDGERLINE_PAUSE_POINTS": self.folder.name}

    @contextmanager
    def holding(self, name: str) -> Iterator[Callable[[], None]]:
        """Yields a function that returns once a task is waiting at that point."""

        def await_arrival() -> None:
            if not wait_for(lambda: any(point.iterdir()), ARRIVAL_TIMEOUT):
                raise TimeoutError(f"nothing came to the pause point {name}, which only a debug build has")

        point = Path(self.folder.name, name)
        point.mkdir()
        try:
            yield await_arrival
        finally:
            # One rename, so that no task can arrive while the folder is being emptied.
            point.rename(tempfile.mkdtemp(dir=self.folder.name))
