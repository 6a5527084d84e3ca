"""Machines that are network namespaces, with a round trip between them that can be changed while they run.

Not every kernel has netem. So each machine's cable is a pair of TAP devices, and a process that holds each frame back.
"""

import fcntl
import multiprocessing
import os
import select
import struct
import time
from collections import deque
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from .machines import Machines, shell

TUNSETIFF = 0x400454CA
TAP_WITHOUT_HEADER = 0x1002
# A message is then one frame, so the cables have little to do.
MTU = 60000
FRAMES_AT_ONCE = 32


def open_tap(name: str) -> int:
    descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH", name.encode(), TAP_WITHOUT_HEADER))
    return descriptor


class DistantMachines(Machines):
    """A frame crosses two cables between machines, and one to the clients, which are therefore half as far away."""

    def __init__(self, program: str | Path, folder: Path, names: Sequence[str]) -> None:
        super().__init__(program, folder, names)
        self.round_trip_seconds = multiprocessing.RawValue("d", 0.0)

    def lay_cable(self, name: str, hardware_address: str) -> None:
        ends = open_tap(f"to-{name}"), open_tap("eth0")
        shell(f"ip link set to-{name} mtu {MTU} && ip link set eth0 mtu {MTU} address {hardware_address} netns {self.machines[name].pid}")
        multiprocessing.get_context("fork").Process(target=self.carry_frames, args=ends, daemon=True).start()
        for end in ends:
            os.close(end)

    def carry_frames(self, one: int, other: int) -> None:
        under_way: deque[tuple[float, int, bytes]] = deque()
        while True:
            timeout = max(0.0, under_way[0][0] - time.monotonic()) if under_way else None
            for end in select.select([one, other], [], [], timeout)[0]:
                due = time.monotonic() + self.round_trip_seconds.value / 4
                with suppress(BlockingIOError):
                    for _ in range(FRAMES_AT_ONCE):
                        under_way.append((due, other if end == one else one, os.read(end, 2 * MTU)))
            while under_way and under_way[0][0] <= time.monotonic():
                _, end, frame = under_way.popleft()
                # A device that is down takes no frames.
                with suppress(OSError):
                    os.write(end, frame)

    def messages_sent(self, name: str) -> int:
        """Counts the TCP segments with data that a machine has sent, to itself too."""
        lines = Path(f"/proc/{self.machines[name].pid}/net/netstat").read_text().splitlines()
        names, values = (line.split() for line in lines if line.startswith("TcpExt:"))
        return int(values[names.index("TCPOrigDataSent")])
