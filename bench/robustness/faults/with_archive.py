"""A trial with both sets of clients on a cluster that has racks and an archive.

A host retires amid the faults, and the archive fails in several ways while the clients go on with their writes and their DDL. Then moments are restored.
"""

import argparse
import bisect
import json
import os
import shutil
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from random import Random

from restores.check import judge
from restores.clients import Line, Target, restore

from .repertoire import Fault, now
from .rig import Rig, Stuck
from .trial import conclude
from .with_features import record_and_judge

# Each rack has two hosts once the last host has retired.
RACKS = [["h0", "h3", "h6"], ["h1", "h4"], ["h2", "h5"]]
RETIRING = "h6"
# These faults of the repertoire suit any number of hosts.
FAULTS = ["kill_process", "pause_process", "kill_host", "pause_host", "cut_host", "lose_rack", "lose_disk_after_commit", "kill_everything", "flurry"]
RETIREMENTS = ["alive", "dead", "as the leader dies"]
OUTAGES = ["vanished", "vanished as the leader dies", "read-only", "read-only for the leader"]
# Longer than the time between two of the archive's rounds.
OUTAGE_SECONDS = 12
# Hosts, and segments on each: fewer segments than were archived, as many, and more.
SHAPES = [(3, 1), (7, 1), (4, 2)]
MOMENTS = 9
CLOCK_INTERVAL = 0.005
COMMAND_TIMEOUT = 120
SITE_COPY = "archive-of-the-lost-site"


class ArchiveFault(Fault):
    def command(self, verb: str, *options: str) -> None:
        words = [self.rig.program, verb, "--dir", self.rig.disk("h4"), f"--timeout={COMMAND_TIMEOUT}", *options]
        done = subprocess.run(words, capture_output=True, text=True)
        if done.returncode:
            raise Stuck(f"{verb} failed: {done.stderr[-300:]}")

    def retire(self, how: str) -> None:
        """The host's disk is emptied as soon as the command returns."""
        self.hit_host(RETIRING)
        self.line["moves_rows"] = True
        if how == "dead":
            self.rig.kill_hosts(RETIRING)
        with ThreadPoolExecutor() as threads:
            retirement = threads.submit(self.command, "retire", "--host", RETIRING)
            if how == "as the leader dies":
                time.sleep(self.random.uniform(0.2, 2))
                self.lose_hosts([self.host("leader")], "killed")
            retirement.result()
        self.rig.kill_hosts(RETIRING)
        self.rig.wipe(RETIRING)
        self.rig.names.remove(RETIRING)
        self.rig.racks = [[host for host in rack if host != RETIRING] for rack in RACKS]

    def fail_archive(self, how: str) -> None:
        archive = self.rig.disk("archive")
        leader = self.host("leader")
        with ExitStack() as outage:
            if how.startswith("vanished"):
                outage.callback(archive.rename(self.rig.disk("unmounted")).rename, archive)
            else:
                # A leader that cannot write there may hand over.
                self.hit(self.having("coordinator"))
                for host in self.rig.names if how == "read-only" else [leader]:
                    enter = ["nsenter", "--mount", f"--target={self.rig.supervisors[host].pid}"]
                    subprocess.run([*enter, "mount", "--bind", "-o", "ro", archive, archive], check=True)
                    outage.callback(subprocess.run, [*enter, "umount", "--lazy", archive], check=True)
            began = now()
            time.sleep(OUTAGE_SECONDS)
            if how.endswith("the leader dies"):
                self.lose_hosts([leader], "killed")
            self.line["archive_outage"] = [began, now()]

    def lose_site_after_backup(self) -> None:
        """Keeps the archive as it was when every host died, just after `backup` returned."""
        self.is_multiple()
        self.command("backup")
        self.rig.kill_hosts(*self.rig.names)
        self.line["site_lost"] = now()
        shutil.copytree(self.rig.disk("archive"), self.rig.disk(SITE_COPY), copy_function=os.link)


def read_clocks(archive: Path, readings: list[Target]) -> None:
    """The system's clock may be slewed against the recorder's, so each reading of it is put between two of the other."""
    while True:
        readings.append(Target(archive, earliest=now(), at=time.time(), latest=now()))
        time.sleep(CLOCK_INTERVAL)


def choose_targets(rig: Rig, readings: list[Target], faults: list[Line], record: list[Line], random: Random) -> list[Target]:
    """Moments are taken in turn from anywhere, from the start of a fault, and from just after a commit was acknowledged. Each outage of the archive adds one."""
    first = faults[0]["at"]
    last = faults[-1]["healthy"]
    acknowledgements = [line["ended"] for line in record if line.get("tag") == "COMMIT" and first < line["ended"] < last]
    moments: list[float] = []
    while len(moments) < MOMENTS:
        moments += [random.uniform(first, last), random.choice(faults)["at"] + random.uniform(0, 3), random.choice(acknowledgements)]
    moments += [random.uniform(*fault["archive_outage"]) for fault in faults if "archive_outage" in fault]
    targets = [readings[bisect.bisect(readings, min(moment, last), key=lambda reading: reading.earliest)] for moment in moments]
    return targets + [Target(rig.disk(SITE_COPY), fault["at"], fault["site_lost"]) for fault in faults if "site_lost" in fault]


def run(args: argparse.Namespace, folder: str, seed: str, plan: list[list[str]]) -> None:
    random = Random(f"{seed} archive")
    for card in (["retire", random.choice(RETIREMENTS)], ["lose_site_after_backup"]):
        plan.insert(random.randint(0, len(plan)), card)
    places = Random(f"{seed} outages")
    for how in OUTAGES:
        plan.insert(places.randint(0, len(plan)), ["fail_archive", how])
    archive = Path(folder, "disks", "archive")
    rig = Rig(args.ledgerline, folder, segments_per_host=1, has_load_folder=True, racks=RACKS, settings=f'archive = "{archive}"\n')
    readings: list[Target] = []
    threading.Thread(target=read_clocks, args=(archive, readings), daemon=True).start()
    recording, features, faults, problems, tally = record_and_judge(rig, seed, plan, ArchiveFault)
    if "healthy" in faults[-1]:
        ArchiveFault(rig, recording, random, rig.status()).command("backup")
        rig.kill_hosts(*rig.names)
        verification = subprocess.run([rig.program, "archive", "verify", "--from", archive], capture_output=True, text=True)
        if verification.returncode:
            problems.append(f"the archive is not sound: {verification.stderr}")
        targets = choose_targets(rig, readings, faults, features.lines, random)
        restores = [restore(args.ledgerline, target, *random.choice(SHAPES)) for target in targets]
        (rig.folder / "restores.jsonl").write_text("".join(json.dumps(line) + "\n" for line in restores))
        verdict = judge(restores, recording.lines, features.lines)
        problems += verdict.problems()
        tally += verdict.tally
    conclude(rig, recording, faults, problems + rig.stop(), tally)
