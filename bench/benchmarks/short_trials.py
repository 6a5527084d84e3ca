#!/usr/bin/env python3
"""Alternates the scheduler's trial switches within one close, and gives the short queries' waits under each."""
import collections, ctypes, glob, itertools, os, struct, sys, threading, time
from statistics import median
from multiprocessing import Process
import sharing
import servers

FILE = os.environ["LEDGERLINE_TRIAL"]
ARMS = os.environ.get("ARMS", "").split()
TURN = 1.0
libc = ctypes.CDLL(None)
begin = servers.Cluster.__init__
def init(self, *args):
    global CLUSTER
    begin(self, *args)
    CLUSTER = self
servers.Cluster.__init__ = init

def apply(arm):
    """A letter asks the kernel for slices: s, short ones for all but workers; l, long ones for workers."""
    open(FILE, "w").write(arm.rstrip("sl"))
    for process in CLUSTER.processes:
        for task in glob.glob(f"/proc/{process['pid']}/task/*"):
            try: is_worker = open(task + "/comm").read().strip() == "worker"
            except OSError: continue
            nanos = 6_000_000 * ("l" in arm) if is_worker else 500_000 * ("s" in arm)
            libc.syscall(314, int(task.split("/")[-1]), struct.pack("IIQiIQQQ", 48, 0, 0, 0, 0, nanos, 0, 0), 0)

def arm_at(moment):
    return ARMS[int(moment / TURN) % len(ARMS)]

def alternate():
    while True:
        apply(arm_at(time.time()))
        time.sleep(TURN - time.time() % TURN + 0.001)

def close_with(self, clients, sessions):
    alone = sharing.by_name(self.run("--clients", 1, "--decks", 1, "--only", "^short", "--read-only"))
    switcher = Process(target=alternate)
    switcher.start()
    before = self.connect().execute("SELECT now()").fetchone()[0]
    answers = [it for it in self.run("--clients", clients, "--decks", self.args.decks) if "sql" in it]
    switcher.terminate()
    time.sleep(1)
    longest = max(answers, key=sharing.seconds)
    end = self.connect().execute("SELECT extract(epoch FROM query_end) FROM gp_query_history WHERE query_start > %s ORDER BY elapsed_ms DESC LIMIT 1", [before]).fetchone()[0]
    zero = float(end) - longest["ended"]
    print("rate", round(len(answers) * 3600 / max(it["ended"] for it in answers)), {name: round(1000 * median(it), 1) for name, it in sorted(alone.items())})
    arms = collections.defaultdict(list)
    for it in answers[len(answers) // 12:]:
        arms[arm_at(zero + it["began"] - 0.05)].append(it)
    for arm in ARMS:
        waits = sharing.by_name(arms[arm])
        ratios = [wait / median(alone[name]) for name in alone for wait in waits[name]]
        print(f"{arm:5} n={len(arms[arm])} p50 {median(ratios):.1f} p95 {sharing.percentile(ratios, .95):.1f} |", *(f"{sharing.percentile(waits[name] or [0], .95) / median(alone[name]):.1f}" for name in sorted(alone)))
    return 1

if ARMS:
    sharing.Sharing.close_with = close_with
sharing.main()
