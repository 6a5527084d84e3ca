"""A first site with an archive, its follower, and the rollback of a cluster."""

import shutil
import signal
import tempfile
from contextlib import contextmanager
from pathlib import Path

import rig


@contextmanager
def two_sites():
    """Gives both clusters, and a function that returns when the second has all that the first has committed."""
    with (
        tempfile.TemporaryDirectory() as folder,
        rig.Cluster("--archive", archive := f"{folder}/archive", hosts=3, segments_per_host=1) as first,
        rig.Cluster(hosts=3, segments_per_host=1, port=13000) as second,
    ):

        def catch_up():
            first.command("backup").check_returncode()
            second.command("restore", "--from", archive, "--follow").check_returncode()

        first.archive = Path(archive)
        yield first, second, catch_up


def destroy_segment(cluster):
    """Empties both copies of segment 1, and returns when a rollback can begin.

    The archive lacks its last commit, which leaves no table behind. Otherwise the segment would be rebuilt with no rollback.
    """
    location = cluster.status()["archive"]["location"]
    cluster.command("archive stop").check_returncode()
    with cluster.connect() as session:
        session.execute("CREATE TABLE unarchived AS SELECT generate_series(1, 100) AS n DISTRIBUTED BY (n)")
        session.execute("DROP TABLE unarchived")
    copies = cluster.processes(segment=1)
    cluster.signal(copies, signal.SIGSTOP)
    for copy in copies:
        shutil.rmtree(copy["dir"])
    cluster.signal(copies)
    cluster.command("archive set", "--to", location).check_returncode()
    if not rig.processes.wait_for(lambda: "--accept-loss" in cluster.command("rollback").stderr, 120, every=0.5):
        rig.undecided("no rollback was offered")


def roll_back(cluster):
    destroy_segment(cluster)
    if not rig.processes.wait_for(lambda: cluster.command("rollback", "--accept-loss").returncode == 0, 120, every=0.5):
        rig.undecided("the rollback was refused")
