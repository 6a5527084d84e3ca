"""The close, loads, compaction and random faults together, for a long time. Nothing may be wrong, and nothing may creep.

It goes in rounds. In each, faults strike while all the clients work. Then the same queries are timed beside the writer
alone, and then the cluster rests, and is measured. A restart would hide a leak, so nothing is killed in the first half.
"""

import itertools
import json
import os
import re
import statistics
import subprocess
import sys
import threading
import time
from collections import Counter, defaultdict
from contextlib import contextmanager
from pathlib import Path
from random import Random
from types import SimpleNamespace

from workloads import closebench
import psycopg
from promises.check import judge
from promises.clients import Recording, now

from .repertoire import needs_load_folder
from .rig import HOSTS, Rig, Stuck
from .trial import inflict_all

ROWS = 10_000_000
DECKS = 10
# The analysts go round so many sets of questions, so that checking all their answers does not take another hour.
DRAWS = 3
# A statement that takes longer has hung.
TIMEOUT = 180
FAULTS_A_ROUND = 4
KILLS_NOTHING = ("pause_process", "pause_host", "cut_host", "cut_link", "slow_mirror")
SECONDS_BETWEEN_LOADS = 10
REST_SECONDS = 8
# One coordinator's four books, as docs/history.md gives them.
MAX_LOGBOOK_MIB = 4 * 256
# The files that hold their entries, for `find`.
CHUNK = r".*/logbook/[-a-z]+/[0-9]+-[0-9]+-[0-9]+\.[0-9]+"
ENTRIES = "SELECT (SELECT count(*) FROM gp_query_history) + (SELECT count(*) FROM gp_audit_log)"
# How much the last third's median may exceed the first's: by a factor, and then by an amount.
CREEP = {"memory MiB": (1.25, 16), "descriptors": (1.25, 16), "threads": (1.25, 8), "disk MiB": (1.25, 0), "files": (1.5, 0), "CPU seconds": (1.25, 0)}
CREEP["logbook bytes an entry"] = CREEP["disk MiB"]


class Loads(closebench.Books):
    """The same bookkeeping in bulk. Half of each batch is corrected, which leaves its files to be compacted."""

    LINES, KEPT = 200_000, 4


class Office:
    """The close's clients, and the loader. It keeps one of each distinct answer, and every error."""

    def __init__(self, rig):
        self.rig, self.answers, self.tally, self.problems = rig, {}, Counter(), []
        self.served = defaultdict(list)
        self.closebench("--via", "sql", "load")
        self.connect("public").execute("CREATE SCHEMA loads")
        options = SimpleNamespace(workload=Path(closebench.__file__).with_name("kestrel"), rows=ROWS, seed=1, draw=1, single_node=False)
        self.books, self.loads = closebench.Books(self.connect("public"), options), Loads(self.connect("loads"), options)
        self.loads.corrections = []
        # From here on, the table no longer grows.
        for _ in range(Loads.KEPT):
            self.loads.post(self.connect("loads"))

    def connect(self, schema):
        options = f"-c statement_timeout={TIMEOUT}s -c search_path={schema} {os.environ.get('PGOPTIONS', '')}"
        return psycopg.connect(self.rig.dsn, autocommit=True, prepare_threshold=None, options=options, **closebench.NOTICE_DEAD_HOSTS)

    def closebench(self, *options):
        fixed = ["--dsn", self.rig.dsn, "--rows", str(ROWS), "--record", self.rig.folder / "close.jsonl", "--timeout", str(TIMEOUT)]
        if subprocess.run([sys.executable, closebench.__file__, *fixed, *options]).returncode:
            self.problems.append(f"the close's {options[-1]} failed")

    def note(self, answers):
        for answer in answers:
            self.tally["queries of the close" if "sql" in answer else f"{answer['class']} {answer['name']}s"] += 1
            self.answers[json.dumps([answer["sql"], answer["rows"]] if "rows" in answer else answer)] = answer

    def analyse(self, draw):
        """Returns how many seconds the queries took."""
        self.closebench("--read-only", "--decks", str(DECKS), "--draw", str(draw), "run")
        self.note(answers := [json.loads(line) for line in (self.rig.folder / "close.jsonl").read_text().splitlines()])
        return max(answer["ended"] for answer in answers)

    def keep_analysing(self, done):
        for draw in itertools.takewhile(lambda _: not done.is_set(), itertools.cycle(range(1, DRAWS + 1))):
            self.analyse(draw)

    def chore(self, work, schema, period, waits):
        def repeat(done):
            client = closebench.Client(lambda: self.connect(schema), time.monotonic())
            while not done.is_set():
                self.note([answer := client.attempt({"name": work.__name__, "class": schema}, work)])
                self.served[f"{schema} {work.__name__}"].append(now())
                waits.append(answer["ended"] - answer["began"])
                done.wait(period - waits[-1])

        return repeat

    def bookkeeping(self, waits):
        return self.chore(self.books.post, "public", 1, waits), self.chore(self.books.audit, "public", 1, [])

    def loading(self):
        return self.chore(self.loads.post, "loads", SECONDS_BETWEEN_LOADS, []), self.chore(self.loads.audit, "loads", 3, [])

    def check(self):
        (self.rig.folder / "close.jsonl").write_text("".join(json.dumps(answer) + "\n" for answer in self.answers.values()))
        self.closebench("check")


@contextmanager
def meanwhile(*works):
    done = threading.Event()
    threads = [threading.Thread(target=work, args=[done]) for work in works]
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        done.set()
        for thread in threads:
            thread.join()


def processor_seconds(pids):
    stats = (Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].split() for pid in pids)
    return sum(int(stat[11]) + int(stat[12]) for stat in stats) / os.sysconf("SC_CLK_TCK")


def file_kib(folder: Path, *tests: str) -> list[int]:
    """The size of each file beneath the folder that passes these tests of `find`."""
    listing = subprocess.run(["find", ".", "-type", "f", *tests, "-printf", "%k\n"], cwd=folder, capture_output=True)
    return list(map(int, listing.stdout.split()))


def measure(rig, office):
    """Returns the figures of the whole cluster, and of each process."""
    pids, waits = [it["pid"] for it in rig.await_health()["processes"]], []
    before = processor_seconds(pids)
    with meanwhile(*office.bookkeeping(waits)):
        seconds = office.analyse(draw=1)
    whole = {"CPU seconds": processor_seconds(pids) - before, "seconds": seconds, "writer's median": statistics.median(waits)}
    time.sleep(REST_SECONDS)
    # These two grow by design, up to limits that an hour does not reach.
    sizes = file_kib(rig.folder / "disks", "!", "-path", "*/logs/*", "!", "-regex", CHUNK)
    logbook = max(sum(file_kib(disk, "-regex", CHUNK)) for disk in (rig.folder / "disks").iterdir())
    with office.connect("public") as connection:
        whole["logbook bytes an entry"] = logbook * 1024 / connection.execute(ENTRIES).fetchone()[0]
    figures = {"the cluster": whole | {"disk MiB": sum(sizes) / 1024, "files": len(sizes), "logbook MiB": logbook / 1024}}
    if logbook / 1024 > MAX_LOGBOOK_MIB:
        office.problems.append(f"a logbook has {logbook // 1024} MiB")
    for process in rig.await_health()["processes"]:
        folder = Path(f"/proc/{process['pid']}")
        resident, threads = map(int, re.findall(r"(?:VmRSS|Threads):\s*(\d+)", (folder / "status").read_text()))
        name = f"{process['host']}/{Path(process['dir']).name} ({process['pid']})"
        figures[name] = {"memory MiB": resident / 1024, "descriptors": len(os.listdir(folder / "fd")), "threads": threads}
        figures[name]["office"] = process["role"] if process["segment"] is None else None
    return figures


def creep(rounds):
    """Holds the last third of each process's life against the first. Its first round is its warming up.

    A leader has connections and memory that a standby does not need, so a coordinator is held against itself in the same
    office. If it did not have that office in its first third, it is held against those that did. So a former leader
    must be as small as it was before it led.
    """
    for who in dict.fromkeys(who for figures in rounds for who in figures):
        _, *life = [figures for figures in rounds if who in figures]
        if (third := len(life) // 3) < 2:
            continue
        early, late = life[:third], [figures[who] for figures in life[-third:]]
        for what in sorted(late[0].keys() & CREEP.keys()):
            factor, amount = CREEP[what]
            firsts = [baseline(early, who, own.get("office"), what) for own in late]
            if statistics.median(own[what] - (first * factor + amount) for own, first in zip(late, firsts)) > 0:
                yield f"{what} of {who} crept from {statistics.median(firsts):.0f} to {statistics.median(own[what] for own in late):.0f}"


def baseline(rounds, who, office, what):
    own = [figures[who] for figures in rounds if figures[who].get("office") == office]
    others = [other for figures in rounds for other in figures.values() if other.get("office") == office]
    return statistics.median(sample[what] for sample in own or others)


def summary(figures):
    whole, *processes = figures.values()
    totals = whole | {what: sum(process[what] for process in processes) for what in processes[0] if what in CREEP}
    return ", ".join(f"{what} {value:.4g}" for what, value in totals.items())


def run(args, folder, seed, plan):
    rig, random = Rig(args.ledgerline, folder, patience=TIMEOUT, has_load_folder=needs_load_folder(plan)), Random(seed)
    office, rounds, outages = Office(rig), [], []
    # History grows by design, for a week, and would hide a leak.
    with psycopg.connect(rig.dsn, autocommit=True) as connection:
        connection.execute("SELECT ledgerline.keep_history('0')")
    for host in HOSTS:
        rig.back_up(host)
    # The close's clients do not try again when a disk is full.
    any_card = itertools.cycle(card for card in plan if "full" not in card)
    gentle_card = itertools.cycle(card for card in plan if card[0] in KILLS_NOTHING)
    began = time.monotonic()
    while (minutes := (time.monotonic() - began) / 60) < args.soak:
        cards, faults = list(itertools.islice(gentle_card if minutes < args.soak / 2 else any_card, FAULTS_A_ROUND)), []
        try:
            with Recording(rig.dsn, rig.folder / f"record-{len(rounds)}.jsonl", f"{seed} {len(rounds)}") as recording:
                with meanwhile(office.keep_analysing, *office.bookkeeping([]), *office.loading()):
                    inflict_all(rig, recording, random, cards, faults)
            (rig.folder / f"faults-{len(rounds)}.jsonl").write_text("".join(json.dumps(fault) + "\n" for fault in faults))
            verdict = judge(recording.lines, faults, office.served)
            office.tally += verdict.tally
            office.problems += verdict.problems()
            outages += verdict.outages
            with psycopg.connect(rig.dsn, autocommit=True) as connection:
                connection.execute("TRUNCATE audit_journal, audit_entries, audit_archive")
            rounds.append(measure(rig, office))
        except Stuck as stuck:
            office.problems.append(f"after {faults[-1]['what']}: {stuck}")
            break
        (rig.folder / "rounds.json").write_text(json.dumps(rounds))
        print(f"minute {(time.monotonic() - began) / 60:.0f}: {summary(rounds[-1])}", *verdict.problems(), sep="\n", flush=True)
    problems = rig.stop()
    office.check()
    verdict = {"problems": [*problems, *office.problems, *creep(rounds)], "tally": office.tally, "outages": outages, "peaks": rig.peaks}
    (rig.folder / "verdict.json").write_text(json.dumps(verdict))
