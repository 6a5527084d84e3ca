"""A small coordinator, which a cheap test can fill, and sessions that begin at the same moment."""

import re
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import rig


@contextmanager
def small_coordinators(mebibytes=256, hosts=3):
    with rig.Cluster(hosts=hosts, segments_per_host=1) as cluster:
        cluster.command("down")
        for file in [cluster.dir / "cluster.toml", *cluster.dir.glob("*/cluster.toml")]:
            file.write_text(f'coordinator_memory = "{mebibytes}MiB"\n' + re.sub(r"(?m)^coordinator_memory.*\n", "", file.read_text()))
        cluster.up()
        yield cluster


def at_once(cluster, count, work, *settings):
    """Counts the outcomes of `work(session, number)`, as text. All the sessions are open before any begins."""
    sessions = [cluster.connect(connect_timeout=60) for _ in range(count)]
    start = threading.Barrier(count)

    def run(number):
        with sessions[number] as session:
            start.wait()
            return str(work(session, number))

    for session in sessions:
        for setting in settings:
            session.execute(setting)
    with ThreadPoolExecutor(count) as pool:
        return Counter(pool.map(run, range(count)))
