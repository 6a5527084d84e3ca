"""A query with N constant calls that each take a second, or send a notice, makes N * N / 2 calls and runs N + 1 times.

Promise: no query hangs. Its time grows with the square of its calls, and a report that took seconds meets its timeout.
Cause: a probe finds one needed call. `take_back_needed_call` then forgets all later ones, which are tried and put off again.
Control: the same calls without the notice.
"""

import time

import rig

CALLS = 60

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    connection = cluster.connect()
    connection.execute("CREATE TABLE sale AS SELECT generate_series(1, 100) AS id")
    connection.execute("""CREATE FUNCTION figure(n int, reports boolean) RETURNS bigint STABLE LANGUAGE plpgsql AS $$
        BEGIN
            IF reports THEN RAISE NOTICE 'figure %', n; END IF;
            RETURN (SELECT count(*) FROM sale WHERE id > n);
        END $$""")

    def report(reports):
        start = time.monotonic()
        calls = ", ".join(f"figure({n}, {reports})" for n in range(CALLS))
        return rig.attempt(connection, f"SELECT {calls} FROM sale WHERE id = 1"), time.monotonic() - start

    expected, quiet = report(False)
    connection.execute(f"SET statement_timeout = {round(2000 + 8000 * quiet)}")
    got, loud = report(True)
    rig.verdict(got != expected, f"{quiet:.1f} s without notices; with them, {got!s:.20} after {loud:.1f} s")
