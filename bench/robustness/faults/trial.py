"""One cluster, its clients, and a series of faults; then the verdict on what the clients saw and the copies hold."""

import json
from contextlib import suppress
from pathlib import Path
from random import Random

import psycopg
from promises.check import judge
from promises.clients import Recording

from .repertoire import Fault, needs_archive, needs_load_folder
from .rig import HOSTS, RACKS, Rig, Stuck, wait_for

# History, so that a backfill takes long enough to be interrupted.
BALLAST_ROWS = 1_000_000
BALLAST = f"CREATE TABLE ballast AS SELECT n, md5(n::text) AS hash FROM generate_series(1, {BALLAST_ROWS}) n DISTRIBUTED BY (n)"


def copies_are_equal(rig, segment):
    with suppress(OSError):
        folders = [Path(it["dir"], "files") for it in rig.status()["processes"] if it["segment"] == segment]
        contents = [{path.name: path.read_bytes() for path in folder.iterdir()} for folder in folders]
        return len(contents) == 2 and contents[0] and contents[0] == contents[1]


def problems_of_the_copies(rig):
    unequal = [segment for segment in rig.segments if not wait_for(lambda: copies_are_equal(rig, segment), 30, every=0.5)]
    problems = [f"the copies of segment {segment} hold different files" for segment in unequal]
    with psycopg.connect(rig.dsn) as connection:
        if connection.execute("SELECT count(DISTINCT n), count(*) FROM ballast WHERE hash = md5(n::text)").fetchone() != (BALLAST_ROWS,) * 2:
            problems.append("the ballast has changed")
    return problems


def inflict_all(rig, recording, random, plan, faults, may_be_brief=True, kind=Fault):
    status = rig.await_health()
    for name, *arguments in plan:
        for _ in range(kind.MAX_TRIES):
            fault = kind(rig, recording, random, status, may_be_brief)
            faults.append(fault.line)
            fault.inflict(name, *arguments)
            status = fault.await_recovery()
            if not fault.line.get("missed"):
                break


def conclude(rig, recording, faults, problems, other_tally=()):
    """Writes the verdict where `__main__` looks for it."""
    (rig.folder / "faults.jsonl").write_text("".join(json.dumps(fault) + "\n" for fault in faults))
    verdict = judge(recording.lines, faults)
    (rig.folder / "report.txt").write_text(verdict.report() + "\n")
    problems += verdict.problems()
    verdict.tally.update(other_tally)
    summary = {"problems": problems, "tally": verdict.tally, "outages": verdict.outages, "peaks": rig.peaks}
    (rig.folder / "verdict.json").write_text(json.dumps(summary))


def is_paging(process):
    """Its page file has no name."""
    with suppress(OSError):
        files = [descriptor.readlink() for descriptor in Path(f"/proc/{process['pid']}/fd").iterdir()]
        return any(file.parent == Path(process["dir"]) and file.name.endswith("(deleted)") for file in files)


def run(args, folder, seed, plan):
    settings = f'archive = "{Path(folder, "disks", "archive")}"\n' if needs_archive(plan) else ""
    racks = RACKS if args.racks else ()
    rig = Rig(args.ledgerline, folder, segments_per_host=args.segments_per_host, has_load_folder=needs_load_folder(plan), racks=racks, settings=settings)
    faults, problems = [], []
    with psycopg.connect(rig.dsn, autocommit=True) as connection:
        connection.execute(BALLAST)
    with Recording(rig.dsn, rig.folder / "record.jsonl", seed, args.paged) as recording:
        Fault(rig, recording, Random(seed), rig.status()).await_service()
        if args.paged and not wait_for(lambda: any(map(is_paging, rig.status()["processes"])), 30, every=1):
            problems.append("no segment paged its manifest")
        # So an old disk has some of the clients' commits, and lacks the rest. The pause is no excuse for any error.
        for host in HOSTS:
            rig.back_up(host)
        try:
            inflict_all(rig, recording, Random(seed), [*plan, ["lose_every_primary"]], faults)
        except Stuck as stuck:
            problems.append(f"after {faults[-1]['what']}: {stuck}")
    conclude(rig, recording, faults, (problems or problems_of_the_copies(rig)) + rig.stop())
