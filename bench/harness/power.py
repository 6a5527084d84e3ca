"""A disk whose power can be cut: ext4 on a loop device, which is shut down without a flush of its data or its journal. It takes root."""

import fcntl
import struct
import subprocess
from dataclasses import dataclass
from pathlib import Path

from .processes import wait_for

EXT4_IOC_SHUTDOWN = 0x8004587D
WITHOUT_ANY_FLUSH = struct.pack("I", 2)


@dataclass
class PoweredDisk:
    image: Path
    folder: Path

    @property
    def canary(self) -> Path:
        return self.folder / "lost+found" / "canary"

    def mount(self) -> None:
        if not self.image.exists():
            subprocess.run(["truncate", "-s", "2G", self.image], check=True)
            subprocess.run(["mkfs.ext4", "-q", self.image], check=True)
        if not self.folder.is_mount():
            self.folder.mkdir(exist_ok=True)
            subprocess.run(["mount", "-o", "loop", self.image, self.folder], check=True)
            assert not self.canary.exists() or not self.canary.read_text(), "an unflushed write survived"

    def cut_power(self) -> None:
        """Its processes should be paused first, and killed before it is unmounted."""
        assert self.folder.is_mount(), "this would shut down some other file system"
        with self.canary.open("w") as canary:
            print("never flushed", file=canary, flush=True)
            fcntl.ioctl(canary, EXT4_IOC_SHUTDOWN, WITHOUT_ANY_FLUSH)

    def unmount(self) -> None:
        # The kernel may take a moment to close a dead process's files.
        assert wait_for(lambda: subprocess.run(["umount", "-q", self.folder]).returncode == 0, 30)
