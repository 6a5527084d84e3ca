"""Six jobs take turns under an advisory lock, for which a procedure polls with `pg_try_advisory_lock`. A drain of the leader's host should end.

Its pause holds back the holder's unlock, and waits for the others, who are polling. They are in no queue, so the holder gets no pass.
Five poll at any time, so no pause finds a gap by chance.
"""

import threading
import time

import rig

JOBS = 6
POLL = "BEGIN WHILE NOT pg_try_advisory_lock(7) LOOP PERFORM pg_sleep(0.1); END LOOP; END"


def take_turns(job, db):
    while not has_ended.is_set():
        if rig.attempt(db, "CALL take_turn()") == "CALL":
            have_had_a_turn.add(job)
        time.sleep(0.2)
        rig.attempt(db, "SELECT pg_advisory_unlock(7)")


def read(db):
    while not has_ended.wait(0.1):
        began = time.monotonic()
        rig.attempt(db, "SELECT 1")
        waits.append(time.monotonic() - began)


with rig.Cluster(segments_per_host=1) as cluster:
    leader, standby = (cluster.processes(role=role)[0]["host"] for role in ("coordinator", "standby"))
    has_ended, have_had_a_turn, waits = threading.Event(), set(), [0]
    cluster.connect().execute(f"CREATE PROCEDURE take_turn() LANGUAGE plpgsql AS '{POLL}'")
    for job in range(JOBS):
        threading.Thread(target=take_turns, args=[job, cluster.connect(on=standby)], daemon=True).start()
    threading.Thread(target=read, args=[cluster.connect(on=standby)], daemon=True).start()
    deadline = time.monotonic() + 60
    while len(have_had_a_turn) < 2:
        assert time.monotonic() < deadline, "the jobs take no turns"
        time.sleep(0.1)
    drained = cluster.command("drain", "--host", leader, "--timeout", "40")
    has_ended.set()
    rig.verdict(drained.returncode != 0, f"the drain exited with {drained.returncode}, and a read waited {max(waits):.0f} s")
