"""A cursor calls a PL/pgSQL function for each row. A later FETCH should not fail because the DECLARE's statement_timeout has passed.
And a FETCH that does time out should stop the function, though a savepoint keeps the cursor.
Cause: the calls looked at the guard of the statement that had begun their query.
"""

import time
from pathlib import Path

import rig

TIMEOUT = 5
DEADLINE_SECONDS = 20
ROWS = 60_000


def comes_to_rest(processes):
    def ticks():
        return [sum(map(int, Path(f"/proc/{process['pid']}/stat").read_text().split()[13:15])) for process in processes]

    deadline = time.monotonic() + DEADLINE_SECONDS
    while time.monotonic() < deadline:
        before = ticks()
        time.sleep(0.5)
        if all(now - earlier <= 5 for now, earlier in zip(ticks(), before)):
            return True
    return False


with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    session = cluster.connect()
    session.execute("""CREATE FUNCTION successor(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN n + 1; END';
        CREATE FUNCTION endless(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN LOOP n := (n + 1) % 7; END LOOP; END'""")
    session.execute(f"BEGIN; SET statement_timeout = '{TIMEOUT}s'")
    session.execute(f"DECLARE wide CURSOR FOR SELECT successor(n), repeat('x', 2000) || n FROM generate_series(1, {ROWS}) n")
    session.execute("RESET statement_timeout")
    time.sleep(TIMEOUT)
    seen = [rig.attempt(session, "MOVE ALL wide")]
    session.execute("ROLLBACK")
    session.execute("BEGIN; DECLARE stuck CURSOR FOR SELECT endless(n) FROM generate_series(1, 10) n; SAVEPOINT s")
    seen.append(rig.attempt(session, "SET statement_timeout = '500ms'; FETCH stuck"))
    session.execute("ROLLBACK TO s")
    seen += [rig.attempt(session, "FETCH stuck"), comes_to_rest(cluster.processes())]
rig.verdict(seen != [f"MOVE {ROWS}", "57014", "55000", True], f"the cursors gave {seen}")
