"""Uses many features at once on small tables, and checks every result and every row against PostgreSQL.

Clients mix keys, upserts, MERGE, row locks, policies, partitions, ALTER TABLE, clones and reads of the past, under the switches that force
rare paths. They reuse answers, send batches and use types of their own, beside a subscription.
Meanwhile the cluster grows and shrinks, loses processes, and is restored, followed and dumped. It exits with 1 after a problem.
"""

import argparse
import logging
import subprocess
import sys
import tempfile
import threading
import time
from contextlib import ExitStack
from pathlib import Path
from random import Random

sys.dont_write_bytecode = True
sys.path[0] = str(Path(__file__).resolve().parents[1])
sys.path.append(str(Path(__file__).resolve().parents[2]))
from harness.cluster import BINARY, Cluster
from harness.disk import Cage, Disk
from harness.postgres import postgres

from pairs.events import Events, command
from pairs.feed import Feed
from pairs.lane import Lane, Run, connect
from pairs.schema import MAX_LANES, Family, draw_family

# The events of one group come one after another, beside those of the other groups.
EVENTS = (("resize",), ("kill", "pause", "damage", "fill"), ("restore", "restore_table", "follow", "dump"))


def define(run: Run, database: str, statements: list[str]) -> None:
    with connect(run.dsn, dbname=database) as db:
        for statement in statements:
            db.execute(statement)


def protect(run: Run, families: list[Family], random: Random) -> None:
    roles = [f"CREATE ROLE lane{lane} RESOURCE GROUP lanes" for lane in range(MAX_LANES)]
    define(run, "ledgerline", ["CREATE RESOURCE GROUP lanes WITH (CONCURRENCY=2)", *roles])
    for family in families:
        define(run, family.database, family.protect(random))
        family.has_policies = True


def upgrade(run: Run, cluster: Cluster, seconds: float) -> None:
    cluster.program = BINARY
    for verb in ("upgrade", "raise-version"):
        run.ended.wait(seconds)
        print(verb, flush=True)
        command(cluster, verb)
    run.ended.wait(2)
    run.is_version_3 = False


def count_reuse(run: Run) -> None:
    """A run in which nothing was reused has not checked reuse."""
    kinds = "SELECT regexp_replace(split_part(plan, E'\\n', 1), '[0-9]+', 'N', 'g'), count(*) FROM gp_query_history WHERE plan LIKE 'Reused%' GROUP BY 1"
    with connect(run.dsn) as db:
        found: dict[str, int] = dict(db.execute(kinds).fetchall())
    run.tally.update(found)
    if not found:
        run.report("nothing was reused", "gp_query_history has no such plan")


def main() -> None:
    every_event = [name for group in EVENTS for name in group]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=120)
    parser.add_argument("--families", type=int, default=3)
    parser.add_argument("--ballast", type=int, default=0, help="further rows, in some tables")
    parser.add_argument("--events", nargs="*", choices=every_event, default=every_event)
    parser.add_argument("--ending", choices=("rollback", "promote"))
    parser.add_argument("--old", type=Path, help="begin on this program, at cluster version 3, and upgrade under load")
    parser.add_argument("--keep", type=Path, help="a new folder for the cluster, its archive and each client's statements")
    parser.add_argument("--slow-disk", action="store_true", help="give the cluster a small, slow disk of its own, which `fill` needs; as root")
    options = parser.parse_args()
    options.events = [name for name in options.events if options.slow_disk or name != "fill"]
    logging.getLogger("psycopg").setLevel(logging.ERROR)
    random = Random(options.seed)
    with ExitStack() as stack:
        folder = options.keep or Path(stack.enter_context(tempfile.TemporaryDirectory()))
        folder.mkdir(exist_ok=True)
        cage = stack.enter_context(Cage(stack.enter_context(Disk(folder, gigabytes=1)))) if options.slow_disk else None
        home = (cage.disk.path if cage else folder) / "cluster"
        cluster = stack.enter_context(Cluster(hosts=3, segments_per_host=random.choice((1, 2)), folder=home, program=options.old or BINARY))
        if cage:
            command(cluster, "down")
            subprocess.run(cage.command(cluster.program, "up", "--detach", "--dir", home), check=True, stdout=subprocess.DEVNULL)
            cage.limit(cache=64 << 20, mbps=30, iops=1500)
        run = Run(cluster.dsn, stack.enter_context(postgres("wal_level=logical")), folder, is_version_3=bool(options.old))
        families = [draw_family(random, number, run.is_version_3, options.ballast) for number in range(options.families)]
        if not options.old:
            define(run, "ledgerline", ["CREATE DATABASE other"])
        for family in families:
            print(family)
            define(run, family.database, family.create(random))
        if not options.old:
            protect(run, families, random)
        lanes = [Lane(run, family, number, options.seed) for family in families for number in range(family.lanes)]
        for lane in lanes:
            lane.start()
        if options.old:
            upgrade(run, cluster, options.seconds / 6)
            protect(run, families, random)
        feed = Feed(run, options.seed)
        feed.start()
        events = Events(run, cluster, lanes, feed, random)
        events.start_archive()
        operators = [threading.Thread(target=events.repeat, args=([it for it in group if it in options.events],)) for group in EVENTS]
        for operator in operators:
            operator.start()
        time.sleep(options.seconds)
        events.ended.set()
        for operator in operators:
            operator.join()
        feed.await_catch_up()
        count_reuse(run)
        if options.ending:
            events.play(options.ending)
        events.end_lanes()
        if "panicked" in cluster.logs():
            run.report("a process panicked", "see its log")
    for name, count in sorted(run.tally.items()):
        print(f"{count:8} {name}")
    for name, count in run.problems.items():
        print(f"{count:8} PROBLEM {name}")
    sys.exit(bool(run.problems))


if __name__ == "__main__":
    main()
