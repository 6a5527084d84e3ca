"""Each of these statements spends minutes in one step: one search, one batch of rows, or one window's frames.
It should end at its timeout, and leave no process busy. A handler should not catch that.
Cause: work was stopped only between batches, or between two functions.
"""

import time
from pathlib import Path

import rig

TIMEOUT = 20
SLOW = "regexp_count(repeat('a', 1000000), 'a(.*z)?')"
STATEMENTS = [
    "SELECT body ~ '(a[ab]{200}){20}c' FROM note",
    "SELECT substring(body FROM '(a[ab]{0,200}){20}c') FROM note",
    "SELECT count(DISTINCT md5(repeat(n::text, 1000000))) FROM t",
    "SELECT max(length(s)) FROM (SELECT string_agg('x', '') OVER (ORDER BY n ROWS BETWEEN 500000 PRECEDING AND 500000 FOLLOWING) s FROM t) x",
    "ALTER DEFAULT PRIVILEGES FOR ROLE {0} IN SCHEMA {1} GRANT SELECT ON TABLES TO {1}".format(*(",".join([name] * 3000) for name in ("ledgerline", "public"))),
    f"SELECT {SLOW}",
    f"SELECT 1 LIMIT {SLOW}",
    f"PREPARE p (int) AS SELECT $1; EXECUTE p({SLOW})",
    f"DO $$BEGIN LOOP BEGIN PERFORM {SLOW}; EXCEPTION WHEN OTHERS THEN NULL; END; END LOOP; END$$",
]


def ticks(process):
    return sum(map(int, Path(f"/proc/{process['pid']}/stat").read_text().split()[13:15]))


def comes_to_rest(processes):
    deadline = time.monotonic() + TIMEOUT
    while time.monotonic() < deadline:
        before = [ticks(process) for process in processes]
        time.sleep(0.5)
        if all(ticks(process) - earlier <= 5 for process, earlier in zip(processes, before)):
            return True
    return False


def fault_of(statement):
    connection = cluster.connect(options="-c statement_timeout=500ms").pgconn
    connection.send_query(statement.encode())
    deadline = time.monotonic() + TIMEOUT
    states = []
    while time.monotonic() < deadline and b"57014" not in states:
        time.sleep(0.05)
        connection.consume_input()
        if not connection.is_busy() and (result := connection.get_result()):
            states.append(result.error_field(ord("C")))
    if b"57014" not in states:
        return f"{statement[:100]} gave {states}"
    return None if comes_to_rest(processes) else f"{statement[:100]} runs on"


with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    cluster.connect().execute("""CREATE TABLE t AS SELECT n FROM generate_series(1, 1000000) n DISTRIBUTED BY (n);
        CREATE TABLE note AS SELECT 1 AS id, translate(string_agg(md5(n::text), ''), '0123456789cdef', 'aaaaaaabbbbbbb') AS body
        FROM generate_series(1, 100000) n DISTRIBUTED BY (id)""")
    processes = cluster.processes()
    fault = next(filter(None, map(fault_of, STATEMENTS)), None)
    cluster.signal(processes)
rig.verdict(fault, fault or "each ended at its timeout, and left nothing running")
