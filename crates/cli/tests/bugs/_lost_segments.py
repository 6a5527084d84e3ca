"""A cluster with an archive and pause points, and ways in which its segments lose their copies."""

import os
import shutil
import signal
import subprocess
import tempfile
from contextlib import contextmanager
from pathlib import Path

import rig
from _hosts import ask, kill, start

PATIENCE = 180
ENTRIES = "SELECT id, md5(id::text) AS memo FROM generate_series(1, 60000) AS id DISTRIBUTED BY (id)"
ALL_ENTRIES = [(60000,)]

points = rig.PausePoints()
os.environ.update(points.env)


def until(what, condition):
    """Waits for a state that the staging needs."""
    return rig.processes.wait_for(condition, PATIENCE, every=0.3) or rig.undecided(f"it never happened that {what}")


def run(cluster, *statements):
    """The last outcome. A statement that fails is tried again while the cluster is unavailable."""
    for sql in statements:
        outcome = ask(cluster, sql, PATIENCE)
    return outcome


def sound_entries(cluster, table):
    return ask(cluster, f"SELECT count(*) FROM {table} WHERE memo = md5(id::text) AND random() < 2")


@contextmanager
def archived_cluster(hosts=3, segments_per_host=1):
    with tempfile.TemporaryDirectory() as folder:
        archive = Path(folder, "archive")
        with rig.Cluster("--archive", archive, hosts=hosts, segments_per_host=segments_per_host) as cluster:
            cluster.archive = archive
            yield cluster


@contextmanager
def archive_held(cluster):
    """The archive has all earlier commits, and gets no later one."""
    cluster.command("backup").check_returncode()
    with points.holding("archive") as await_arrival:
        with subprocess.Popen([rig.BINARY, "backup", "--dir", cluster.dir]) as backup:
            try:
                await_arrival()
            finally:
                backup.kill()
        yield


def homes_of(cluster, segment):
    """Its two copies, once it has no other."""

    def only_two():
        status = cluster.status()
        copies = [process for process in status["processes"] if process["segment"] == segment]
        return status["healthy"] and len(copies) == 2 and copies

    return until(f"segment {segment} had just its two homes", only_two)


def replace_folders(cluster, segment, change=shutil.rmtree):
    """Both copies start again, after `change` has been made to their folders."""
    copies = homes_of(cluster, segment)
    cluster.signal(copies, signal.SIGSTOP)
    until("the copies stopped", lambda: all(map(rig.has_stopped, copies)))
    for copy in copies:
        change(Path(copy["dir"]))
    cluster.signal(copies)


def take_disks_away(cluster, segment):
    """Both copies start again, empty. Returns a function that puts their old folders back in place of the new."""

    def aside(folder):
        return cluster.archive.with_name(folder.parent.name)

    def put_back(folder):
        shutil.rmtree(folder)
        aside(folder).rename(folder)

    replace_folders(cluster, segment, lambda folder: shutil.move(folder, aside(folder)))
    return lambda: replace_folders(cluster, segment, put_back)


def lose_homes_in_turn(cluster, between):
    """Segment 3 of five is left with a stand-in, which has taken the commits of `between`."""
    homes_of(cluster, 3)
    kill(cluster, "h3")
    between()
    kill(cluster, "h4")
    for host in ("h3", "h4"):
        shutil.rmtree(cluster.dir / host / "segment-3")
    start(cluster, "h3", "h4")


def expect_back(cluster, sql, rows):
    """Shows the bug if a rollback is ever offered, or the query does not come to give these rows by itself."""

    def is_back():
        if "--accept-loss" in (said := cluster.command("rollback")).stderr:
            rig.verdict(True, f"a rollback is offered: {said.stdout}")
        return "nothing to roll back" in said.stderr

    rig.processes.wait_for(is_back, PATIENCE, every=0.5)
    if (found := ask(cluster, sql, 60)) != rows:
        rig.verdict(True, f"{sql} gives {found}, and rollback says {cluster.command('rollback').stderr}")


def restored(cluster, sql):
    """What a query gives in a restore of a fresh backup, which must be sound."""
    cluster.command("backup").check_returncode()
    subprocess.run([rig.BINARY, "archive", "verify", "--from", cluster.archive], check=True)
    with rig.Cluster(hosts=3, segments_per_host=1, port=15000) as new:
        new.command("restore", "--from", cluster.archive).check_returncode()
        return run(new, sql)


def largest_file(folder):
    return max(Path(folder).iterdir(), key=lambda path: path.stat().st_size)


def spoil(path):
    with path.open("r+b") as file:
        file.seek(path.stat().st_size // 2)
        file.write(b"\xff\x00\xff\x01")


def archive_with_damage(cluster, segment):
    """Makes the table `entry`, one file of which is damaged on both copies before it is archived. Returns a function that puts one back."""
    with archive_held(cluster):
        run(cluster, f"CREATE TABLE entry AS {ENTRIES}", "VACUUM entry")
        paths = [largest_file(Path(copy["dir"], "files")) for copy in homes_of(cluster, segment)]
        sound = paths[0].read_bytes()
        for path in paths:
            spoil(path)
    until("the file was archived damaged", lambda: "no sound form" in cluster.command("backup").stderr)
    return lambda: paths[0].write_bytes(sound)
