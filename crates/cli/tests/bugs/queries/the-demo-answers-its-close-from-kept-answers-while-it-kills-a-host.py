"""The demo's second close is to show that queries survive the death of a host. It got every answer from those kept by the first, and so ran none.

Promise: the README's "It runs the close again while it kills a host".
"""

import os
import pty
import re
import signal
import subprocess

import psycopg
import rig
from harness.processes import wait_for

LAST_PLANS = "SELECT plan FROM gp_query_history WHERE query ~* '^\\s*(select|with)' AND query !~ 'gp_|pg_' ORDER BY query_start DESC LIMIT 100"

# On a terminal the demo leaves its cluster running, so its history can be read.
ours, theirs = pty.openpty()
with subprocess.Popen([rig.BINARY, "demo", "--rows", "200000"], stdout=theirs, stderr=subprocess.DEVNULL) as demo:
    os.close(theirs)
    try:
        printed = ""
        while "Ctrl-C" not in printed:
            printed += os.read(ours, 65536).decode()
        with psycopg.connect(re.search(r'psql "(.*?)"', printed)[1], autocommit=True) as connection:
            plans = wait_for(lambda: found if len(found := connection.execute(LAST_PLANS).fetchall()) == 100 else None, 60)
    finally:
        demo.send_signal(signal.SIGINT)
if not plans:
    rig.undecided("the history lacks some of the close's queries")
reused = sum((plan or "").startswith("Reused") for (plan,) in plans)
rig.verdict(reused, f"{reused} of the last 100 queries were given a kept answer")
