"""Statements that began under an advisory lock or LOCK TABLE wait for an open ALTER SEQUENCE, and the leader is lost, with the standby's locks.

None may go on under the next leader, where another session may have the lock: no rollback undoes a setval or a nextval.
Instead each request went to whichever leader there was (`LeaderHandle::use_sequence`). A session without locks must still be served.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import rig
from _lost_locks import lose_leader_and_locks_of

LOCKS = {"session": "SELECT pg_advisory_lock_shared(1)", "xact": "BEGIN; SELECT pg_advisory_xact_lock_shared(2)", "table": "BEGIN; LOCK TABLE t IN ROW EXCLUSIVE MODE"}
# The first draw waits, and was repeated under the next leader. The second call is the one that is watched.
EFFECTS = {"setval": "SELECT setval('{}', nextval('gate') * 0 + 5)", "nextval": "SELECT nextval(CASE WHEN nextval('gate') > 0 THEN '{}' END::regclass)"}
CASES = {f"{effect}_{lock}": (LOCKS[lock], EFFECTS[effect].format(f"{effect}_{lock}")) for lock in LOCKS for effect in EFFECTS}
CASES["unlocked"] = "SELECT 1", EFFECTS["setval"].format("unlocked")
WAITING = "SELECT count(*) FROM pg_stat_activity WHERE state = 'active' AND query LIKE '%gate%' AND pid <> pg_backend_pid()"

with rig.Cluster(segments_per_host=1) as cluster, ThreadPoolExecutor(len(CASES)) as pool:
    standby = cluster.processes(role="standby")[0]["host"]
    db, gatekeeper = cluster.connect(on=standby), cluster.connect(on=standby)
    db.execute("CREATE TABLE t (a int)")
    for name in ["gate", *CASES]:
        db.execute(f"CREATE SEQUENCE {name} START 100")
    gatekeeper.execute("BEGIN; ALTER SEQUENCE gate INCREMENT 2")
    running = {}
    for name, (lock, statement) in CASES.items():
        (session := cluster.connect(on=standby)).execute(lock)
        running[name] = pool.submit(rig.attempt, session, statement)
    deadline = time.monotonic() + 30
    while rig.attempt(db, WAITING) != [(len(CASES),)] and time.monotonic() < deadline:
        time.sleep(0.1)
    time.sleep(1)
    early = {name: it.result() for name, it in running.items() if it.done()}
    lose_leader_and_locks_of(cluster, standby)
    answers = {name: it.result(90) for name, it in running.items()}
    if early:
        rig.undecided(f"these did not wait: {early}")
    deadline = time.monotonic() + 60
    while rig.attempt(db, "TABLE t") != [] and time.monotonic() < deadline:
        time.sleep(0.1)
    moved = [name for name in CASES if db.execute(f"SELECT is_called FROM {name}").fetchone() == (True,)]
    is_served = answers["unlocked"] in ([(5,)], "40001", "57P03")
    rig.verdict(set(moved) - {"unlocked"} or not is_served, f"these moved: {moved}; the answers were {answers}")
