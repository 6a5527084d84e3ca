"""Records what real clients send to a cluster and get back, and holds that record against the promises.

    python bench/robustness/promises record --dsn "$DSN" --seconds 300 record.jsonl     # meanwhile, break things
    python bench/robustness/promises check record.jsonl [--faults faults.jsonl]
    python bench/robustness/promises plant FOLDER/cluster-0                             # of `faults --keep FOLDER`

It knows nothing of the cluster but its DSN, and causes no faults. `check.py` describes the list of faults, which adds
the promises that depend on what was hit. SIGTERM ends a recording early, and properly.
"""

import argparse
import json
import signal
import sys
import threading
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))

from promises import planted
from promises.check import judge
from promises.clients import Recording


def record(args):
    enough = threading.Event()
    for number in (signal.SIGTERM, signal.SIGINT):
        signal.signal(number, lambda *_: enough.set())
    with Recording(args.dsn, args.record, args.seed):
        print("recording", flush=True)
        enough.wait(args.seconds)
    return 0


def lines(path):
    return [json.loads(line) for line in Path(path).read_text().splitlines()]


def plant(args):
    wrong = planted.misjudged(lines(args.folder / "record.jsonl"), lines(args.folder / "faults.jsonl"))
    print(*wrong, f"{len(planted.ERRORS)} errors planted, {len(wrong)} misjudged", sep="\n")
    return 1 if wrong else 0


def check(args):
    verdict = judge(lines(args.record), args.faults and lines(args.faults))
    print(verdict.report())
    return 1 if verdict.breaches else 0


parser = argparse.ArgumentParser(prog="promises", description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
commands = parser.add_subparsers(required=True)
recording = commands.add_parser("record", help="replaces the tables and roles audit_*, and works on them")
recording.add_argument("--dsn", required=True)
recording.add_argument("--seconds", type=float, default=60)
recording.add_argument("--seed", type=int, default=1)
recording.add_argument("record")
recording.set_defaults(run=record)
checking = commands.add_parser("check", help="exits with 1 if a promise was broken")
checking.add_argument("record")
checking.add_argument("--faults")
checking.set_defaults(run=check)
planting = commands.add_parser("plant", help="exits with 1 unless each error that it plants in a sound record is found")
planting.add_argument("folder", type=Path)
planting.set_defaults(run=plant)
arguments = parser.parse_args()
sys.exit(arguments.run(arguments))
