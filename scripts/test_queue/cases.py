"""Lists everything that `scripts/test` can run. Each case is one command, which passes if it exits with 0."""

import json
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
REPEATING = Path(__file__).with_name("repeating.txt")
CHECKED = "checked::"
CARGO_TEST = ("cargo", "test", "--workspace", "--locked")


@dataclass(frozen=True)
class Case:
    name: str
    command: tuple[str, ...]
    folder: Path = REPOSITORY
    is_build: bool = False
    """A build may download, so it keeps the machine's network."""

    @property
    def original(self) -> str:
        """Its name, or that of the case of which it is a further run."""
        return self.name.removeprefix(CHECKED)


DOC_TESTS = Case("doc_tests", (*CARGO_TEST, "--doc"), is_build=True)
EARLY = [
    # With --release, clippy has a folder of its own, and sees the code as it is without debug assertions.
    Case("lint", ("scripts/lint", "--release"), is_build=True),
    *(
        Case(f"sql::outside::{suite}_reference", (".venv/bin/python", "bench/benchmarks/tpc.py", suite, "--prepare", "--cache=target/tmp/tpc"))
        for suite in ("tpch", "tpcds")
    ),
]
"""These need no compiled test, so they take the cores that the build leaves idle."""


def build_and_list() -> tuple[list[Case], list[Case]]:
    """Compiles the tests. Returns the cases to run, and those that their suites mark as ignored."""
    build = subprocess.run([*CARGO_TEST, "--tests", "--no-run", "--message-format=json-render-diagnostics"], cwd=REPOSITORY, stdout=subprocess.PIPE, text=True)
    if build.returncode:
        sys.exit("The tests do not compile.")
    artifacts = [artifact for artifact in map(json.loads, build.stdout.splitlines()) if artifact.get("executable")]
    suites = [artifact for artifact in artifacts if artifact["profile"]["test"]]
    [program] = [it["executable"] for it in artifacts if it["target"]["name"] == "ledgerline" and it not in suites]

    with ThreadPoolExecutor() as pool:
        tests = [case for cases in pool.map(tests_of, suites) for case in cases]
        ignored = [case for cases in pool.map(lambda suite: tests_of(suite, "--ignored"), suites) for case in cases]
    faults = [Case(f"faults::{check}", ("scripts/test-faults", program, check)) for check in ("features", "archive", "power_cuts")]
    runnable = [DOC_TESTS, *faults, *(case for case in tests if case not in ignored)]
    return [*runnable, *further_runs(runnable, ignored)], ignored


def further_runs(runnable: list[Case], ignored: list[Case]) -> list[Case]:
    """Every case runs with the shipped defaults. Those whose repeated queries get kept answers run again with each computed and checked."""
    names = set(REPEATING.read_text().splitlines()[1:])
    if unknown := names - {case.name for case in [*runnable, *ignored]}:
        sys.exit(f"{REPEATING.name} names cases that do not exist: {sorted(unknown)}")
    checking = ("env", "LEDGERLINE_DEFAULTS=reuse=check")
    return [replace(case, name=CHECKED + case.name, command=(*checking, *case.command)) for case in runnable if case.name in names]


def tests_of(suite: dict, *flags: str) -> list[Case]:
    """A test is named `sql::TEST` in the program's own suites, `planner/plans::TEST` in another crate's, and `planner/src::TEST` in a crate's source."""
    folder = Path(suite["manifest_path"]).parent
    if suite["target"]["kind"] != ["test"]:
        prefix = f"{folder.name}/src"
    elif folder.name == "cli":
        prefix = suite["target"]["name"]
    else:
        prefix = f"{folder.name}/{suite['target']['name']}"
    listing = subprocess.check_output([suite["executable"], "--list", "--format=terse", *flags], cwd=folder, text=True)
    names = [line.removesuffix(": test") for line in listing.splitlines() if line.endswith(": test")]
    return [Case(f"{prefix}::{name}", (suite["executable"], "--exact", name, "--nocapture"), folder) for name in names]
