"""A cluster whose hosts' wall clocks can each be set while it runs. It needs a C compiler."""

import struct
import subprocess
import tempfile
import time
from pathlib import Path

import rig

MAX_PIDS = 1 << 22
LIBRARY = """#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static volatile int *ahead;
__attribute__((constructor)) static void begin(void) {
    int file = open(OFFSETS, O_RDONLY);
    if (file >= 0) ahead = (int *)mmap(0, sizeof(int) * MAX_PIDS, PROT_READ, MAP_SHARED, file, 0) + getpid(), close(file);
}
int clock_gettime(clockid_t clock, struct timespec *time) {
    int outcome = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME && ahead) time->tv_sec += *ahead;
    return outcome;
}
"""


class Cluster(rig.Cluster):
    def __enter__(self):
        self.clocks = tempfile.TemporaryDirectory(prefix="clocks-")
        self.offsets, library = Path(self.clocks.name, "offsets"), f"{self.clocks.name}/clock.so"
        with self.offsets.open("wb") as file:
            file.truncate(4 * MAX_PIDS)
        words = ["cc", "-shared", "-fPIC", f'-DOFFSETS="{self.offsets}"', f"-DMAX_PIDS={MAX_PIDS}", "-xc", "-", "-o", library]
        subprocess.run(words, input=LIBRARY, text=True, check=True)
        self.env["LD_PRELOAD"] = library
        return super().__enter__()

    def set_clock(self, host, seconds_ahead):
        """For the processes that the host has now."""
        with self.offsets.open("r+b") as file:
            for process in self.processes(host=host):
                file.seek(4 * process["pid"])
                file.write(struct.pack("i", seconds_ahead))

    def set_all_clocks(self, seconds_ahead):
        """For a cluster of three hosts, and a leap of some hours or more. Returns once every coordinator goes by the new time."""
        hosts = "h0", "h1", "h2"
        for host in hosts:
            self.set_clock(host, seconds_ahead)
        for host in hosts:
            with self.connect(on=host) as session:
                while abs(session.execute("SELECT now()").fetchone()[0].timestamp() - time.time() - seconds_ahead) > 3600:
                    time.sleep(0.1)
