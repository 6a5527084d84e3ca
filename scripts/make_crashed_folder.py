#!/usr/bin/env python3
"""make_crashed_folder.py NAME PROGRAM [LATER_PROGRAM]

Makes crates/cli/tests/releases/crashed/NAME: the folder of a cluster that was killed amid commits, well after one of its hosts had been.
PROGRAM founds it. If LATER_PROGRAM is given, that one runs it without raising its version.
In that case PROGRAM may instead name a release in crates/cli/tests/releases, whose folder is the start.
"""

import subprocess
import sys
import threading
import time
from contextlib import suppress
from itertools import count
from pathlib import Path

import psycopg

ROOT = Path(__file__).resolve().parents[1]
sys.dont_write_bytecode = True
sys.path.append(str(ROOT / "bench"))
from harness.cluster import Cluster

CRASHED = ROOT / "crates/cli/tests/releases/crashed"
WRITERS = 4
COMMITS_PER_STAGE = 30


def keep_posting(cluster: Cluster, host: str, writer: int, acknowledged: list[int]) -> None:
    """Each commit has rows on every segment, and they add up to zero."""
    for batch in count(writer, WRITERS):
        with suppress(psycopg.Error), cluster.connect(on=host) as db:
            db.execute(f"INSERT INTO posted SELECT {batch}, n FROM generate_series(-10, 10) n")
            acknowledged.append(batch)


def await_commits(acknowledged: list[int]) -> None:
    wanted = len(acknowledged) + COMMITS_PER_STAGE
    while len(acknowledged) < wanted:
        time.sleep(0.01)


def log_a_rejected_commit(cluster: Cluster) -> None:
    """Version 2 rejects a comment on the check of a table that has meanwhile become a partition. Version 3 accepts it."""
    late = cluster.connect()
    late.execute("BEGIN; COMMENT ON CONSTRAINT due ON april IS 'Rejected'")
    cluster.connect().execute("ALTER TABLE charge ATTACH PARTITION april FOR VALUES FROM (10) TO (19)")
    with suppress(psycopg.errors.SerializationFailure):
        late.execute("COMMIT")


def answer(cluster: Cluster, query: str) -> str:
    rows = subprocess.check_output(["psql", cluster.dsn, "-XqAt", "-P", "null=NULL", "-c", query], text=True)
    return f"{query}\n{rows}\n"


def pack(folder: Path, archive: Path) -> None:
    excluded = [f"--exclude={name}" for name in ("secrets", "logs", "run", "trash")]
    subprocess.run(["tar", "-C", folder, *excluded, "--sort=name", "--owner=0", "--group=0", "-I", "xz -9", "-cf", archive, "."], check=True)


def main(name: str, program: str, later_program: str | None = None) -> None:
    release = CRASHED.parent / program / "cluster.tar.xz"
    cluster = Cluster(hosts=3, segments_per_host=1, program=program)
    if later_program and release.exists():
        subprocess.run(["tar", "-xJf", release, "-C", cluster.dir], check=True)
        cluster.options = []
        cluster.program = later_program
    with cluster:
        if later_program:
            cluster.command("down")
            cluster.program = later_program
        assert cluster.heal()
        answers = ""
        version = cluster.status()["version"]
        for script in [*sorted(CRASHED.glob(f"version-[1-{version}].sql")), *CRASHED.glob(f"only-version-{version}.sql")]:
            db = cluster.connect()
            for statement in script.read_text().splitlines():
                if statement.startswith("SELECT"):
                    answers += answer(cluster, statement)
                else:
                    db.execute(statement)
        if version == 2:
            log_a_rejected_commit(cluster)
            answers += answer(cluster, "SELECT count(*) FROM pg_description WHERE description = 'Rejected'")

        leader = cluster.processes(role="coordinator")[0]["host"]
        acknowledged: list[int] = []
        for writer in range(WRITERS):
            threading.Thread(target=keep_posting, args=(cluster, leader, writer, acknowledged), daemon=True).start()
        await_commits(acknowledged)
        cluster.signal(cluster.processes(host=cluster.processes(role="standby")[0]["host"]))
        await_commits(acknowledged)
        unfinished = cluster.connect(on=leader)
        unfinished.execute("BEGIN; DELETE FROM billed; INSERT INTO posted VALUES (-1, 1)")
        await_commits(acknowledged)
        cluster.signal(cluster.processes())
        time.sleep(1)

        answers += f"SELECT count(DISTINCT batch) FROM posted WHERE batch IN {tuple(acknowledged)}\n{len(acknowledged)}\n\n"
        answers += "SELECT count(*) FROM (SELECT batch FROM posted GROUP BY 1 HAVING count(*) <> 21 OR sum(n) <> 0) torn\n0\n"
        (CRASHED / name).mkdir(exist_ok=True)
        (CRASHED / name / "answers.txt").write_text(answers)
        pack(cluster.dir, CRASHED / name / "cluster.tar.xz")


if __name__ == "__main__":
    if len(sys.argv) not in (3, 4):
        sys.exit(__doc__)
    main(*sys.argv[1:])
