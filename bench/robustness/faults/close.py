"""The loss of a host in the middle of the month-end close, held to the times that the design aims for.

Each fault gets a run of `closebench.py` of its own, with the clients of `promises` beside it to time the outage.
"""

import json
import os
import subprocess
import sys
import time
from pathlib import Path
from random import Random

from promises.clients import Recording

from .rig import HOSTS, Rig, Stuck
from .trial import conclude, inflict_all

# Each with the seconds for which reads, and commits, may stop.
PLAN = [
    (["kill_host", "plain", "same"], 1.5, 3),
    (["pause_host", "plain"], 1.5, 3),
    (["cut_host", "plain", "both ways"], 1.5, 3),
    (["pause_process", "mirror"], 5, 5),
    (["slow_mirror", "20s"], 5, 5),
    (["kill_host", "leader", "same"], 4, 4),
    (["pause_host", "leader"], 4, 4),
    (["cut_host", "leader", "both ways"], 4, 4),
]
PLAN_ON_FULL_DISKS = [(["lose_host_on_full_disks", host], 60, 60) for host in HOSTS]
WARM_UP = 3
# Its copies are large, and share the machine with the close while they are filled.
HEALTH_TIMEOUT = 180


def run(args, folder, seed, options):
    rig = Rig(args.ledgerline, folder, disks_in_memory=args.full_disks, threads=max(2, os.cpu_count() // 8), patience=HEALTH_TIMEOUT)
    faults, problems = [], []
    record, answers, random = rig.folder / "close.jsonl", {}, Random(seed)
    closebench = [sys.executable, Path(__file__).resolve().parents[2] / "workloads/closebench.py", "--dsn", rig.dsn, "--record", record, *options]
    subprocess.run([*closebench, "--via", "sql", "load"], check=True)
    with Recording(rig.dsn, rig.folder / "record.jsonl", seed) as recording:
        for card, read_limit, limit in PLAN_ON_FULL_DISKS if args.full_disks else PLAN:
            analysts = subprocess.Popen([*closebench, "run"])
            time.sleep(WARM_UP)
            try:
                inflict_all(rig, recording, random, [card], faults, may_be_brief=False)
            except Stuck as stuck:
                problems.append(f"after {faults[-1]['what']}: {stuck}")
                break
            if analysts.wait():
                problems.append(f"the close did not finish during {faults[-1]['what']}")
            lines = [json.loads(line) for line in record.read_text().splitlines()]
            faults[-1] |= {"limit": limit, "read_limit": read_limit, "missed": max(line["ended"] for line in lines) < WARM_UP + min(limit, 5)}
            # Every run asks the same questions, and an answer that was given before need not be checked again.
            # So the queries an hour that the check prints mean nothing.
            answers |= {json.dumps([line["sql"], line["rows"]] if "rows" in line else line): line for line in lines}
    record.write_text("".join(json.dumps(line) + "\n" for line in answers.values()))
    problems += rig.stop()
    if subprocess.run([*closebench, "check"]).returncode:
        problems.append("the close had wrong or failed answers")
    conclude(rig, recording, faults, problems)
