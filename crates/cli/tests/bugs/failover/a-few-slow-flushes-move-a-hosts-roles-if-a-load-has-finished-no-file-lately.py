"""In the midst of a load that has finished no file, one host's copies make about four flushes of 1.2 s each.

They delay no commit, so they must not count for 15 s. The host lost all of its roles, for "its flushes slow for 3s".
"""

import re
import subprocess
from concurrent.futures import ThreadPoolExecutor

import rig
from _tracing import await_tracer

LOAD = "INSERT INTO event SELECT count(*) FROM pg_sleep(600)"
# What a copy reports of slow flushes that do not count yet, and when they begin to.
EXCUSED, GRACE = 2.5, 15

with rig.Cluster(hosts=4, segments_per_host=2) as cluster, ThreadPoolExecutor() as pool:
    session = cluster.connect()
    session.execute("CREATE TABLE event (n bigint) DISTRIBUTED BY (n)")
    copies = [it for it in cluster.processes(host="h3") if it["role"] != "host"]
    session.execute("BEGIN; LOCK TABLE event IN ROW EXCLUSIVE MODE")
    outcome = pool.submit(rig.attempt, session, LOAD)
    earlier = cluster.logs().splitlines()
    trace = cluster.dir / "flushes"
    options = ["--trace=fsync,fdatasync", "--inject=fsync,fdatasync:delay_enter=1200ms", *(f"--attach={it['pid']}" for it in copies)]
    disk = subprocess.Popen(["strace", "-f", "-qq", f"-o{trace}", *options], stderr=subprocess.DEVNULL)
    for copy in copies:
        await_tracer(copy)
    has_flushed = rig.processes.wait_for(lambda: trace.read_text().count("(DELAYED)") >= 4 * len(copies), 120, every=0.1)
    disk.terminate()
    disk.wait()
    later = "\n".join(set(cluster.logs().splitlines()) - set(earlier))
    has_ended = outcome.done()
    session.cancel()
    if has_ended or not has_flushed:
        rig.undecided(f"the load gave {outcome.result()} before the copies had made their flushes")
    streaks = re.findall(r"is to lose its role: .*its flushes slow for ([\d.]+)s", later)
    early = [streak for streak in streaks if EXCUSED < float(streak) < GRACE]
    rig.verdict(early, f"{len(early)} roles were lost for flushes that had been slow for {early} s")
