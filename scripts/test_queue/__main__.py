"""Installs what the tests need, builds them, and runs them from one queue, with the linters."""

import argparse
import os
import re
import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing

from . import cases, costs, scheduler
from .execution import LOGS, Execution, Outcome

QUICK = [
    r"^lint$",
    r"^[\w-]+/(src|plans|binding)::",
    r"^sql::scripts::every_",
    r"^cluster::failover::(readers_do_not_notice_a_killed|work_resumes_after_the_leader_is_killed)",
]
LINES_OF_A_FAILURE = 60


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="scripts/test", description=__doc__, epilog="It uses the cores that it may run on, so `taskset` confines it.")
    parser.add_argument("patterns", nargs="*", metavar="PATTERN", help="run only the cases in whose names one of these regular expressions is found")
    parser.add_argument("--quick", action="store_true", help="run the linters, unit tests, golden plans, SQL scripts and a few failovers")
    parser.add_argument("--list", action="store_true", help="print the names of the cases, and run none")
    parser.add_argument("--load", type=float, default=scheduler.DEFAULT_LOAD, help="cases share a lane while they use no more than this part of it (default: %(default)s)")
    parser.add_argument("--record", action="store_true", help=f"keep what each case took in {costs.RECORD.name}, which orders the queue")
    return parser.parse_args()


def explain(failure: Outcome) -> None:
    """Prints the log from its first panic, or else its end."""
    lines = [line[:400] for line in failure.log.read_text(errors="replace").splitlines() if not re.match(r" +(\d+:|at) ", line)]
    first = next((number for number, line in enumerate(lines) if re.match(r"thread '.*panicked at", line)), -LINES_OF_A_FAILURE)
    print(f"\n==== {failure.case.name} failed. All of its output is in {failure.log.relative_to(cases.REPOSITORY)}")
    print(*lines[first:][:LINES_OF_A_FAILURE], sep="\n")


def main() -> int:
    arguments = parse_arguments()
    patterns = arguments.patterns + (QUICK if arguments.quick else [])
    began = time.monotonic()
    signal.signal(signal.SIGTERM, signal.default_int_handler)

    def is_wanted(case: cases.Case) -> bool:
        return not patterns or any(re.search(pattern, case.name) for pattern in patterns)

    if arguments.list:
        print(*(case.name for case in [*cases.EARLY, *cases.build_and_list()[0]] if is_wanted(case)), sep="\n")
        return 0

    shutil.rmtree(LOGS, ignore_errors=True)
    LOGS.mkdir(parents=True)
    recorded = costs.read()
    outcomes = []
    with ExitStack() as cleanup:
        build = cleanup.enter_context(ThreadPoolExecutor()).submit(cases.build_and_list)
        subprocess.run(["scripts/install-test-tools"], cwd=cases.REPOSITORY, check=True)
        started = [Execution(case, list(os.sched_getaffinity(0)), is_background=True) for case in cases.EARLY if is_wanted(case)]
        for execution in started:
            cleanup.callback(execution.kill)
        runnable, ignored = build.result()
        wanted = list(filter(is_wanted, runnable))
        if not wanted and not started:
            sys.exit("No case has such a name. `scripts/test --list` prints them all.")
        print(f"Installed and built in {time.monotonic() - began:.0f} s. Running {len(wanted) + len(started)} cases.", flush=True)
        for outcome in cleanup.enter_context(closing(scheduler.run(wanted, recorded, arguments.load, started))):
            outcomes.append(outcome)
            verdict = "ok" if outcome.has_passed else "FAILED"
            cost = f"{outcome.cost.seconds:5.1f} s on {outcome.cost.cores:3.1f} cores"
            print(f"[{time.monotonic() - began:4.0f} s] {verdict:6} {cost}  {outcome.case.name}", flush=True)

    measured = {outcome.case.name: outcome.cost for outcome in outcomes if outcome.has_passed}
    costs.write(measured, LOGS / "costs.txt", min_seconds=0)
    if arguments.record:
        names = {case.name for case in runnable}
        costs.write({name: cost for name, cost in (recorded | measured).items() if name in names}, costs.RECORD)

    failures = [outcome for outcome in outcomes if not outcome.has_passed]
    for failure in failures:
        explain(failure)
    print()
    for case in filter(is_wanted, ignored):
        print(f"ignored {case.name}")
    for failure in failures:
        print(f"FAILED {failure.case.name}")
    processor_seconds = sum(outcome.cost.processor_seconds for outcome in outcomes)
    print(f"It took {time.monotonic() - began:.0f} s. The cases used {processor_seconds:.0f} processor seconds.")
    print(f"{len(outcomes) - len(failures)} passed, {len(failures)} failed")
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
