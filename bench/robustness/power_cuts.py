#!/usr/bin/env python3
"""Cuts the power of hosts under the clients of `promises`, so that whatever was not flushed is really lost.

`kill -9` leaves the page cache alone, and so cannot find a missing flush. Here each host's disk is ext4 on a loop
device, which is shut down without a flush of its data or its journal. That takes root, which `faults` does not.
"""

import argparse
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from random import Random

sys.path.append(str(Path(__file__).resolve().parents[1]))

from faults.repertoire import WHOSE, Fault
from faults.rig import HOSTS, PRIVATE_NAMESPACES, Rig, Stuck, paused, sh, wait_for
from faults.trial import conclude, inflict_all
from harness.power import PoweredDisk
from promises.check import is_acknowledged
from promises.clients import Recording, now
from servers import RELEASE_BUILD

VICTIMS = [*WHOSE, "two", "all", "all", "all twice"]


class PoweredRig(Rig):
    def powered_disk(self, host):
        return PoweredDisk(Path("/run", f"{host}.ext4"), self.disk(host))

    def start(self, *hosts):
        for host in hosts:
            self.powered_disk(host).mount()
        super().start(*hosts)

    def cut_power(self, *hosts):
        with paused(*self.pids(*hosts)):
            for host in hosts:
                self.powered_disk(host).cut_power()
            self.kill_hosts(*hosts)
        for host in hosts:
            self.powered_disk(host).unmount()


class PowerCut(Fault):
    def power_cut(self, whose):
        # Half come just after a commit, when a missing flush would matter most.
        self.await_line(is_acknowledged) if self.random.random() < 0.5 else time.sleep(self.random.uniform(0, 2))
        self.line["at"] = now()
        if whose in WHOSE:
            self.rig.cut_power(self.hit_host(self.host(whose)))
            return self.endure()
        self.is_multiple()
        self.rig.cut_power(*(self.random.sample(HOSTS, 2) if whose == "two" else HOSTS))
        if whose == "all twice":
            self.rig.start(*HOSTS)
            time.sleep(self.random.uniform(0, 5))
            self.rig.cut_power(*HOSTS)


def run(args, folder):
    # Each host has a copy of our private mounts, and would otherwise keep a dead disk open.
    sh("mount --make-rshared /")
    rig, random, faults, problems = PoweredRig(args.ledgerline, folder, disks_in_memory=False), Random(args.seed), [], []
    with Recording(rig.dsn, rig.folder / "record.jsonl", args.seed) as recording:
        try:
            inflict_all(rig, recording, random, [["power_cut", VICTIMS[number % len(VICTIMS)]] for number in range(args.cuts)], faults, kind=PowerCut)
        except Stuck as stuck:
            problems.append(f"after {faults[-1]['what']}: {stuck}")
    conclude(rig, recording, faults, problems := problems + rig.stop())
    print((rig.folder / "report.txt").read_text(), *problems, f"{len(faults)} cuts, {len(problems)} problems", sep="\n")
    return not problems


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--ledgerline", default=RELEASE_BUILD, help="the program")
    parser.add_argument("--cuts", type=int, default=28)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--keep", help="a new folder for the record and logs")
    args = parser.parse_args()
    if os.getpid() == 1:
        sys.exit(not run(args, args.keep))
    namespaces = [word for word in PRIVATE_NAMESPACES if word != "--map-root-user"]
    with tempfile.TemporaryDirectory(prefix="ledgerline-") as scratch:
        sys.exit(subprocess.run([*namespaces, sys.executable, *sys.argv, "--keep", args.keep or scratch]).returncode)


if __name__ == "__main__":
    main()
