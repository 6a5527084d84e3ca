"""One standby has had nothing from the leader for 20 s, as happens on a starved cluster, while the other has. Then the leader is starved for 12 s.

It has a majority and is silent for less than 18 s, so it should be waited for. But only the standby that stands is patient: the other
votes after 1.5 s of silence. Dropped packets stand in for the late messages, and threads that spin for those that get no processor.
"""

import ctypes
import os
import re
import signal
import subprocess
import tempfile
import time
from contextlib import suppress
from pathlib import Path

import rig
from _machines import Machines, address, sh

SECONDS, TGKILL = 12, {"x86_64": 234, "aarch64": 131}[os.uname().machine]
SPIN = f"""#include <signal.h>
#include <time.h>
static void spin(int number) {{ for (time_t end = time(0) + {SECONDS}; time(0) < end;); }}
__attribute__((constructor)) static void install(void) {{ signal(SIGUSR2, spin); }}
"""

with tempfile.TemporaryDirectory() as folder:
    subprocess.run(["gcc", "-shared", "-fPIC", "-xc", "-o", f"{folder}/spin.so", "-"], input=SPIN, text=True, check=True)
    os.environ["LD_PRELOAD"] = f"{folder}/spin.so"
    with Machines() as machines:
        before = machines.status()
        leader, standby = (next(it for it in before["processes"] if it["role"] == role) for role in ("coordinator", "standby"))
        listeners = subprocess.check_output([*machines.on(standby["host"]), "ss", "-ltnp"], text=True)
        ports = ", ".join(set(re.findall(rf":(\d+) .*pid={standby['pid']},", listeners)))
        rule = f"ip saddr {address(leader['host'])} tcp dport {{ {ports} }} drop"
        sh(*machines.on(standby["host"]), "nft", "-f", "-", input=f"table inet late {{ chain i {{ type filter hook input priority 0; {rule}; }}; }}", text=True)
        time.sleep(20)
        terms = [before["term"], machines.status().get("term")]
        for thread in Path(f"/proc/{leader['pid']}/task").iterdir():
            with suppress(OSError):
                if (thread / "comm").read_text() == "control\n":
                    ctypes.CDLL(None).syscall(TGKILL, leader["pid"], int(thread.name), int(signal.SIGUSR2))
        time.sleep(SECONDS + 2)
        terms.append(machines.status().get("term"))
        rig.verdict(terms[2] != terms[0], f"the term was {terms[0]} at first, {terms[1]} before the leader was starved, and then {terms[2]}")
