"""A starved leader keeps its term, but takes 30 s to answer `status`, since it is held up anew at each step.

`status` should wait for it. Instead it gave up after 23 s, and called every process silent.
Refused connections stand in for the delay, and a thread that spins for one that gets no processor.
"""

import os
import signal
import subprocess
import tempfile
import threading

import rig
from _machines import Machines, address, sh

SPIN = """#include <pthread.h>
#include <signal.h>
#include <sys/prctl.h>
static void *spin(void *nothing) { for (prctl(PR_SET_NAME, "control");;); }
static void start(int number) { pthread_t thread; pthread_create(&thread, 0, spin, 0); }
__attribute__((constructor)) static void install(void) { signal(SIGUSR2, start); }
"""

with tempfile.TemporaryDirectory() as folder:
    subprocess.run(["gcc", "-shared", "-fPIC", "-xc", "-o", f"{folder}/spin.so", "-"], input=SPIN, text=True, check=True)
    os.environ["LD_PRELOAD"] = f"{folder}/spin.so"
    with Machines() as machines:
        leader = next(it for it in machines.status()["processes"] if it["role"] == "coordinator")
        nft = [*machines.on(leader["host"]), "nft"]
        rule = f"ip saddr {address('d')} tcp dport 5433 reject with tcp reset"
        sh(*nft, "-f", "-", input=f"table inet late {{ chain i {{ type filter hook input priority 0; {rule}; }}; }}", text=True)
        os.kill(leader["pid"], signal.SIGUSR2)
        (relief := threading.Timer(30, sh, [*nft, "delete table inet late"])).start()
        status = machines.status(at="d")
        relief.cancel()
        rig.verdict(status["term"] is None, f"the term is {status['term']}, and healthy is {status['healthy']}")
