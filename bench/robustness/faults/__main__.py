"""Breaks real clusters at random while `promises` records their clients, and reports every broken promise.

    python bench/robustness/faults --faults 200 --clusters 10 [--seed 1] [--only REGEX] [--keep FOLDER]
    python bench/robustness/faults --grid-width 3 --paged           # motions go through relays, and manifests do not fit in memory
    python bench/robustness/faults --segments-per-host 9            # 36 segments, which have relays without being asked
    python bench/robustness/faults --racks                          # the hosts are in three racks, and whole racks are lost too
    python bench/robustness/faults --stalls .                       # staged power cuts, partitions and clients that vanish
    python bench/robustness/faults --features                       # also keys, sequences, partitions, ALTER, procedures, exports and locks
    python bench/robustness/faults --audit                          # features, and the audit of definitions, and ctids
    python bench/robustness/faults --undo                           # features, and reads, clones and UNDROP of past moments
    python bench/robustness/faults --policies                       # features, and policies that change and databases that come and go
    python bench/robustness/faults --archive                        # racks and features, on seven hosts with an archive, which is then restored
    python bench/robustness/faults --follower                       # features, and a second site that is read and killed, and then promoted
    python bench/robustness/faults --subscription                   # features, and a subscription to a PostgreSQL under pgbench, which crashes too
    python bench/robustness/faults --growth                         # features, and each fault strikes while a host is being added or retired
    python bench/robustness/faults --maintenance [--old-build OLD]  # features, and drains and moves, alone and with a fault; each drain upgrades
    python bench/robustness/faults --soak 60
    python bench/robustness/faults --close '--rows 100000000 --decks 10'
    python bench/robustness/faults --close '--rows 2000000 --decks 25' --full-disks     # each host is lost in turn, with every disk 90% full

It needs Linux with user namespaces, `ip`, `tc`, `nft`, `strace` and /dev/fuse. Each cluster takes about one core.
A run that fails keeps its records and its clusters' logs, and says where.
"""

import argparse
import json
import os
import re
import statistics
import subprocess
import sys
import tempfile
from collections import Counter, defaultdict
from pathlib import Path
from random import Random

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
sys.path.append(str(Path(__file__).resolve().parents[2]))

from faults import close, repertoire, soak, stalls, trial
from faults import with_archive, with_audit, with_features, with_follower, with_growth, with_maintenance, with_policies, with_subscription, with_undo
from faults.rig import HOSTS, PRIVATE_NAMESPACES, set_aside
from servers import RELEASE_BUILD

MAX_SEGMENTS_WITHOUT_RELAYS = 32
MISSED = "(missed its moment)"


def kind_of(args):
    kinds = {"soak": soak, "close": close, "stalls": stalls, "archive": with_archive, "growth": with_growth, "maintenance": with_maintenance}
    kinds |= {"subscription": with_subscription}
    kinds |= {"audit": with_audit, "follower": with_follower, "policies": with_policies, "undo": with_undo, "features": with_features}
    return next((module for option, module in kinds.items() if getattr(args, option)), trial)


def deal(args):
    """Goes through the whole deck before repeating any fault."""
    random, cards = Random(args.seed), []
    has_relays = args.grid_width > 1 or args.segments_per_host * len(HOSTS) > MAX_SEGMENTS_WITHOUT_RELAYS
    # The other kinds of trial have no archive, or writers that never rest.
    deck = [card for card in repertoire.deck(has_relays, args.racks or args.archive, may_archive=kind_of(args) is trial) if re.search(args.only, " ".join(card))]
    if args.soak and not args.only:
        deck = [card for card in deck if card[0] not in repertoire.BEYOND_THE_SOAK]
    if args.archive:
        deck = [card for card in deck if card[0] in with_archive.FAULTS]
    if args.growth or args.maintenance:
        deck = [card for card in deck if card[0] in with_growth.FAULTS]
    if args.undo or args.audit or args.policies:
        deck = [card for card in deck if card[0] in with_undo.FAULTS]
    while len(cards) < args.faults:
        cards += random.sample(deck, len(deck))
    return [cards[first : args.faults : args.clusters] for first in range(args.clusters)]


def plans(args):
    """One for each cluster."""
    if args.stalls:
        return [name for name in stalls.SCENARIOS if re.search(args.stalls, name)]
    return [args.close.split()] if args.close else deal(args)


def report(folders, in_detail):
    tally, peaks, outages, problems = Counter(), Counter(), defaultdict(list), []
    for folder in folders:
        if not (folder / "verdict.json").exists():
            problems.append(f"{folder.name}: the trial itself failed")
            continue
        verdict = json.loads((folder / "verdict.json").read_text())
        tally.update(verdict["tally"])
        peaks |= Counter(verdict["peaks"])
        problems += [f"{folder.name}: {problem}" for problem in verdict["problems"]]
        for fault, reads, writes in verdict["outages"]:
            name = MISSED if fault.get("missed") else fault["what"]
            outages[name if in_detail else name.partition(":")[0]].append((reads, writes, fault.get("healthy", fault["until"]) - fault["until"]))
    print(f"{'median and worst, in seconds':48}{'times':>6}{'no reads':>14}{'no commits':>14}{'to health':>14}")
    for name, figures in sorted(outages.items()):
        print(f"{name:48}{len(figures):6}", *(f"{statistics.median(each):7.1f}{max(each):6.1f}" for each in zip(*figures)))
    print(", ".join(f"{count} {what}" for what, count in sorted(tally.items())))
    print("peak MiB:", ", ".join(f"{role} {peak >> 20}" for role, peak in peaks.items()))
    struck = sum(len(figures) for name, figures in outages.items() if name != MISSED)
    print(*problems, f"{struck} faults, {len(problems)} problems", sep="\n")
    return not problems


def run_trials(args):
    with tempfile.TemporaryDirectory(prefix="ledgerline-") as scratch:
        folders, trials = [], []
        if args.grid_width:
            os.environ["PGOPTIONS"] = f"-c ledgerline.grid_width={args.grid_width} {os.environ.get('PGOPTIONS', '')}"
        if args.cold_scans:
            os.environ["PGOPTIONS"] = f"-c ledgerline.force_cold_scans=on {os.environ.get('PGOPTIONS', '')}"
        for number, plan in enumerate(plans(args)):
            folders.append(Path(args.keep or scratch, f"cluster-{number}").resolve())
            folders[-1].mkdir(parents=True)
            orders = json.dumps([str(folders[-1]), f"{args.seed}.{number}", plan])
            trials.append(subprocess.Popen([*PRIVATE_NAMESPACES, sys.executable, *sys.argv, "--trial", orders]))
        for process in trials:
            process.wait()
        is_sound = report(folders, in_detail=args.close or args.only)
        if not is_sound:
            print(f"The records and the clusters' logs are in {args.keep or set_aside(scratch)}")
        return is_sound


parser = argparse.ArgumentParser(prog="faults", description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("--ledgerline", default=RELEASE_BUILD, type=os.path.abspath, help="the program")
parser.add_argument("--faults", type=int, default=200, help="besides the loss of every primary, with which each cluster ends")
parser.add_argument("--clusters", type=int, default=10, help="to share them among")
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--only", default="", help="a pattern for the faults to deal, such as 'cut_host leader'")
parser.add_argument("--segments-per-host", type=int, default=2)
parser.add_argument("--cold-scans", action="store_true", help="scans jump about and evict, as when the page cache is too small")
parser.add_argument("--grid-width", type=int, default=0, help="relay motions and plans, as a large cluster does")
parser.add_argument("--paged", action="store_true", help="with a table of so many files and columns that segments page their manifests")
parser.add_argument("--racks", action="store_true", help="put the hosts in three racks, and deal the loss of a rack too")
parser.add_argument("--features", action="store_true", help="with the clients of bench/robustness/features too")
parser.add_argument("--archive", action="store_true", help="with racks, features and an archive; retire a host, and end by restoring random moments")
parser.add_argument("--follower", action="store_true", help="with features and an archive, which a second site follows until it is promoted")
parser.add_argument("--subscription", action="store_true", help="with features, and a subscription whose balances must add up in every snapshot")
parser.add_argument("--growth", action="store_true", help="with features; add or retire a host before each fault")
parser.add_argument("--maintenance", action="store_true", help="with features; each fault strikes in a drain or a move")
parser.add_argument("--old-build", type=os.path.abspath, help="for --maintenance: begin with this program, and end upgraded and raised")
parser.add_argument("--audit", action="store_true", help="with features, and a client whose definitions must be audited and whose ctids must hold")
parser.add_argument("--undo", action="store_true", help="with features, and a client that reads, clones, drops and brings back the past")
parser.add_argument("--policies", action="store_true", help="with features, and clients of changing policies and of new databases")
parser.add_argument("--soak", type=float, metavar="MINUTES", help="instead, one cluster under the close, loads and faults, which must not creep")
parser.add_argument("--close", metavar="OPTIONS", help="instead, lose hosts during the close, run with these options")
parser.add_argument("--full-disks", action="store_true", help="for --close: lose each host in turn, with every disk 90%% full")
parser.add_argument("--stalls", metavar="PATTERN", help="instead, the scenarios of stalls.py whose names match")
parser.add_argument("--keep", help="a new folder for the records and logs, even of a run that passes")
parser.add_argument("--trial", help=argparse.SUPPRESS)
arguments = parser.parse_args()
if (arguments.racks or arguments.archive) and (arguments.soak or arguments.close or arguments.stalls):
    parser.error("--racks and --archive cannot be combined with --soak, --close or --stalls")
if (arguments.growth or arguments.follower or arguments.maintenance) and (arguments.racks or arguments.archive):
    parser.error("--growth, --follower and --maintenance cannot be combined with --racks or --archive")
if arguments.old_build and not arguments.maintenance:
    parser.error("--old-build needs --maintenance")
if arguments.soak:
    arguments.clusters = 1
if arguments.trial:
    kind_of(arguments).run(arguments, *json.loads(arguments.trial))
else:
    sys.exit(0 if run_trials(arguments) else 1)
