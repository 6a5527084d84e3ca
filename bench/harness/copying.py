"""Times a plain copy of some files, which is the least that a backup, a restore or a rebuild could take."""

import os
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from tempfile import TemporaryDirectory

COPIES_AT_ONCE = 16


def copy_durably(source: Path, target: Path) -> None:
    with source.open("rb") as original, target.open("wb") as copy:
        shutil.copyfileobj(original, copy, 1 << 20)
        copy.flush()
        os.fsync(copy.fileno())


def copy_seconds(files: list[Path], scratch: str | Path) -> float:
    with TemporaryDirectory(dir=scratch) as folder, ThreadPoolExecutor(COPIES_AT_ONCE) as threads:
        targets = [Path(folder, str(number)) for number in range(len(files))]
        os.sync()
        began = time.monotonic()
        list(threads.map(copy_durably, files, targets))
        return time.monotonic() - began
