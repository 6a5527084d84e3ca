"""One job takes an advisory lock again as soon as it has released it, so another has polled for long. A drain of the leader's host should end.

The poller's transaction is older than a pause may last, so none was tried. Only a pause would give it its turn.
"""

import threading
import time

import rig

POLL = "BEGIN WHILE NOT pg_try_advisory_lock(7) LOOP PERFORM pg_sleep(0.5); END LOOP; END"
LONGER_THAN_A_PAUSE = 7


def hog(db):
    while not has_ended.wait(1):
        rig.attempt(db, "SELECT pg_advisory_unlock(7)")
        rig.attempt(db, "CALL take_turn()")


def poll(db):
    global polls_since
    while not has_ended.is_set():
        polls_since = time.monotonic()
        rig.attempt(db, "CALL take_turn()")
        if rig.attempt(db, "SELECT pg_advisory_unlock(7)") == "disconnected":
            return
        time.sleep(0.5)


with rig.Cluster(segments_per_host=1) as cluster:
    leader, standby = (cluster.processes(role=role)[0]["host"] for role in ("coordinator", "standby"))
    has_ended, polls_since, holder = threading.Event(), time.monotonic(), cluster.connect(on=standby)
    holder.execute(f"CREATE PROCEDURE take_turn() LANGUAGE plpgsql AS '{POLL}'")
    holder.execute("CALL take_turn()")
    threading.Thread(target=hog, args=[holder], daemon=True).start()
    threading.Thread(target=poll, args=[cluster.connect(on=standby)], daemon=True).start()
    deadline = time.monotonic() + 120
    while time.monotonic() - polls_since < LONGER_THAN_A_PAUSE:
        assert time.monotonic() < deadline, "the poller keeps getting its turn"
        time.sleep(0.1)
    drained = cluster.command("drain", "--host", leader, "--timeout", "40")
    has_ended.set()
    rig.verdict(drained.returncode != 0, f"the drain exited with {drained.returncode}")
