#!/usr/bin/env python3
"""Cuts the power of whole clusters in the middle of archiving, a restore, undo, following, a promotion and a rollback.

    sudo python bench/robustness/history_power_cuts.py [--bucket] [--cuts 3] [--seed 1]

A client commits numbered batches, so a table has one right content for each number. An archive in a folder has a disk of its own,
which loses power with the cluster that writes it. A bucket is on MinIO, which scripts/install-test-tools installs.
"""

import argparse
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from datetime import UTC, datetime
from http.client import HTTPConnection
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory

import psycopg

sys.path.append(str(Path(__file__).resolve().parents[1]))

from harness.cluster import Cluster
from harness.power import PoweredDisk
from harness.processes import kill, paused, wait_for

MINIO = os.environ.get("MINIO", Path(__file__).resolve().parents[2] / "target/minio/bin/minio")
MINIO_ADDRESS = "127.0.0.1:9000"
BATCH_ROWS = 20_000
BATCHES_KEPT = 20
TIMEOUT = 180


def start_bucket(folder: Path) -> str:
    (folder / "ledgerline").mkdir(parents=True)
    os.environ.update(dict.fromkeys(["AWS_ENDPOINT", "AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3"], f"http://{MINIO_ADDRESS}"))
    os.environ.update(dict.fromkeys(["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "MINIO_ROOT_USER", "MINIO_ROOT_PASSWORD"], "only-for-tests"))
    os.environ.update(AWS_ALLOW_HTTP="true", AWS_REGION="us-east-1", NO_PROXY="127.0.0.1", MINIO_BROWSER="off", MINIO_UPDATE="off")
    subprocess.Popen([MINIO, "server", "--quiet", "--address", MINIO_ADDRESS, folder], stdout=subprocess.DEVNULL)

    def is_ready() -> bool:
        with suppress(OSError):
            connection = HTTPConnection(MINIO_ADDRESS)
            connection.request("GET", "/minio/health/cluster")
            return connection.getresponse().status == 200
        return False

    assert wait_for(is_ready, TIMEOUT)
    return "s3://ledgerline/archive"


def new_disk(folder: Path) -> PoweredDisk:
    disk = PoweredDisk(folder.with_suffix(".ext4"), folder)
    disk.mount()
    return disk


class Site(Cluster):
    def __init__(self, folder: Path, hosts: int, port: int) -> None:
        self.disks = [new_disk(folder)]
        super().__init__(hosts=hosts, segments_per_host=1, port=port, folder=folder / "cluster")

    def pids(self) -> list[int]:
        """Its processes, and any command that is using its folder."""
        pids = []
        for process in Path("/proc").glob("[0-9]*"):
            with suppress(OSError):
                pids += [int(process.name)] * (str(self.dir) in (process / "cmdline").read_text())
        return pids

    def cut_power(self) -> None:
        with paused(*self.pids()):
            for disk in self.disks:
                disk.cut_power()
            while pids := self.pids():
                kill(*pids)
        for disk in self.disks:
            disk.unmount()
            disk.mount()

    def must(self, verb: str, *options: str) -> None:
        done = self.command(verb, *options)
        if done.returncode:
            raise RuntimeError(f"{verb} failed: {done.stderr}")

    def run(self, sql: str) -> None:
        with self.connect() as session:
            session.execute(sql)

    def last_batch(self, table: str = "ledger") -> int:
        """Fails unless the table is exactly as some batch left it."""
        with self.connect() as session:
            found = session.execute(f"SELECT batch, count(*), sum(id), sum(amount) FROM {table} WHERE memo = md5(id::text) GROUP BY 1 ORDER BY 1").fetchall()
        last = found[-1][0] if found else 0
        batches = range(max(1, last - BATCHES_KEPT + 1), last + 1)
        expected = [(batch, BATCH_ROWS, BATCH_ROWS * (BATCH_ROWS + 1) // 2, 0 if batch == last else BATCH_ROWS // 10) for batch in batches]
        assert found == expected, f"{table} is no snapshot: {found}"
        return last

    def post_batch(self) -> int:
        with self.connect() as session, session.transaction():
            [[batch]] = session.execute("SELECT coalesce(max(batch), 0) + 1 FROM ledger")
            session.execute(f"INSERT INTO ledger SELECT id, {batch}, 0, md5(id::text) FROM generate_series(1, {BATCH_ROWS}) id")
            session.execute(f"UPDATE ledger SET amount = 1 WHERE batch = {batch - 1} AND id % 10 = 0")
            session.execute(f"DELETE FROM ledger WHERE batch = {batch - BATCHES_KEPT}")
        return int(batch)

    def has_table(self, name: str) -> bool:
        with self.connect() as session:
            return session.execute("SELECT FROM pg_tables WHERE tablename = %s", [name]).rowcount > 0


class Trial:
    def __init__(self, args: argparse.Namespace, source: Site, archive: str) -> None:
        self.cuts = range(args.cuts)
        self.random = Random(args.seed)
        self.source = source
        self.archive = archive

    def cut_during(self, site: Site, work: Callable[[], object]) -> None:
        """Repeats the work, and cuts the power at a random moment after its first turn."""
        is_cut = threading.Event()

        def keep_working() -> None:
            try:
                while not is_cut.is_set():
                    work()
            except (psycopg.OperationalError, RuntimeError):
                if not is_cut.is_set():
                    raise

        began = time.monotonic()
        work()
        with ThreadPoolExecutor(1) as threads:
            working = threads.submit(keep_working)
            time.sleep(self.random.uniform(0, 3) * (time.monotonic() - began))
            is_cut.set()
            site.cut_power()
            working.result()
        assert site.heal(TIMEOUT)

    def cut_command(self, site: Site, *command: str) -> None:
        """Cuts the power just after the command's first line, and then after its second in another run, and so on."""
        for number in self.cuts:
            with subprocess.Popen([site.program, *command, "--dir", site.dir], stdout=subprocess.PIPE, text=True) as running:
                assert running.stdout
                steps = (line for line in running.stdout if line.startswith(("Restor", "  Pass")))
                step = [step for _, step in zip(range(number + 1), steps, strict=False)][-1]
                time.sleep(self.random.uniform(0, 0.03))
                site.cut_power()
            site.command("up", "--detach")
            is_finished = "restoring_from" not in site.status()
            print(f"{command[0]} was cut after {step.strip()[:24]!r}, and is {'finished' if is_finished else 'unfinished'}")
            if is_finished:
                return
            assert not step.startswith("Restored"), "a finished restore was undone"
            with suppress(psycopg.errors.UndefinedTable, psycopg.errors.CannotConnectNow):
                raise AssertionError(f"an unfinished restore served batch {site.last_batch()}")
        site.must(*command)

    def check_archive_and_undo(self) -> None:
        source = self.source
        moments: dict[str, int] = {}
        clones: dict[str, int] = {}

        def make_history() -> None:
            batch = source.post_batch()
            with source.connect() as session:
                [[moment]] = session.execute("SELECT clock_timestamp()::text")
                moments[moment] = batch
                session.execute(f"SELECT ledgerline.keep_snapshot('batch_{batch}')")
                moments[f"batch_{batch}"] = batch
                earlier = self.random.choice(list(moments))
                session.execute(f"CREATE TABLE twin_{batch} CLONE ledger FOR SYSTEM_TIME AS OF '{earlier}'")
                clones[f"twin_{batch}"] = moments[earlier]
                for verb in ["DROP", "UNDROP", "DROP"]:
                    session.execute(f"{verb} TABLE twin_{batch}")

        def back_up() -> None:
            batch = source.post_batch()
            moment = datetime.now(UTC).isoformat()
            source.must("backup")
            archived.append((moment, batch))

        archived: list[tuple[str, int]] = []
        for number in self.cuts:
            self.cut_during(source, make_history)
            assert source.last_batch() >= max(moments.values())
            self.cut_during(source, back_up)
            moment, batch = archived[-1]
            source.must("restore", "--from", self.archive, "--table", "ledger", "--as", f"restored_{number}", "--at", moment)
            assert source.last_batch(f"restored_{number}") == batch
        for moment, batch in moments.items():
            assert source.last_batch(f"ledger FOR SYSTEM_TIME AS OF '{moment}'") == batch
        for clone, batch in clones.items():
            if not source.has_table(clone):
                source.run(f"UNDROP TABLE {clone}")
            assert source.last_batch(clone) == batch
        assert source.status()["archive"]["gaps"] == 0
        print(f"{len(moments)} moments, {len(clones)} dropped clones and {len(self.cuts)} backups were right")

    def check_restore(self, target: Site) -> None:
        self.source.must("backup")
        self.cut_command(target, "restore", "--from", self.archive)
        assert target.last_batch() == self.source.last_batch()

    def check_rollback(self) -> None:
        source = self.source
        source.must("backup")
        archived = source.last_batch()
        source.must("archive stop")
        source.post_batch()
        copies = source.processes(segment=0)
        source.signal(copies, signal.SIGSTOP)
        for copy in copies:
            shutil.rmtree(copy["dir"])
        source.signal(copies)
        source.must("archive set", "--to", self.archive)
        assert wait_for(lambda: "--accept-loss" in source.command("rollback").stderr, TIMEOUT)
        self.cut_command(source, "rollback", "--accept-loss")
        assert source.heal(TIMEOUT)
        assert source.last_batch() == archived

    def check_follower(self, follower: Site) -> None:
        source = self.source
        source.must("backup")
        self.cut_command(follower, "restore", "--from", self.archive, "--follow")
        shown = [0]

        def read() -> int:
            shown.append(follower.last_batch())
            return shown[-1]

        def catch_up() -> None:
            batch = source.post_batch()
            source.must("backup")
            assert wait_for(lambda: read() == batch, TIMEOUT), "the follower did not catch up"

        for _ in self.cuts:
            self.cut_during(follower, catch_up)
            read()
        last = source.post_batch()
        with subprocess.Popen([follower.program, "promote", "--dir", follower.dir], stdout=subprocess.DEVNULL):
            assert wait_for(lambda: source.status().get("fenced"), TIMEOUT)
            follower.cut_power()
        assert follower.heal(TIMEOUT)
        follower.must("promote")
        follower.cut_power()
        assert follower.heal(TIMEOUT)
        assert read() == last and follower.post_batch() == last + 1
        assert shown == sorted(shown), f"the follower went back: {shown}"
        source.cut_power()
        source.command("up", "--detach")
        with suppress(psycopg.errors.ReadOnlySqlTransaction):
            raise AssertionError(f"the fenced cluster committed batch {source.post_batch()}")
        print(f"{len(shown)} reads of the follower were right, and it was promoted with every batch")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--bucket", action="store_true")
    parser.add_argument("--cuts", type=int, default=3, help="in each kind of work")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--keep", type=Path, help="an empty folder for the disks' images")
    args = parser.parse_args()
    if os.getpid() != 1:
        # Its mounts and processes end with it, however it ends.
        namespaces = ["unshare", "--net", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child"]
        with TemporaryDirectory(prefix="ledgerline-") as scratch:
            sys.exit(subprocess.run([*namespaces, sys.executable, "-u", *sys.argv, "--keep", args.keep or scratch]).returncode)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    folder = args.keep.resolve()
    # A cluster that started without the bucket's keys would look for credentials elsewhere.
    archive = start_bucket(folder / "objects") if args.bucket else str(folder / "shared/archive")
    with Site(folder / "source", hosts=3, port=11000) as source:
        if not args.bucket:
            source.disks.append(new_disk(folder / "shared"))
        source.must("archive set", "--to", archive)
        source.run("CREATE TABLE ledger (id int, batch int, amount int, memo text) DISTRIBUTED BY (id)")
        source.must("backup")
        trial = Trial(args, source, archive)
        trial.check_archive_and_undo()
        with Site(folder / "restored", hosts=3, port=12000) as target:
            trial.check_restore(target)
        trial.check_rollback()
        with Site(folder / "follower", hosts=2, port=12000) as follower:
            trial.check_follower(follower)
        subprocess.run([source.program, "archive", "verify", "--from", archive], check=True)
    print("Nothing was lost or wrong.")


if __name__ == "__main__":
    main()
