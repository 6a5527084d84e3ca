"""A query with N constant calls that each take a second, or send a notice, makes N * N / 2 calls and runs N + 1 times.

Promise: no query hangs. Its time grows with the square of its calls, and a report that took seconds meets its timeout.
Cause: a probe finds one needed call. `take_back_needed_call` then forgets all later ones, which are tried and put off again.
Control: the same calls without the notice.
"""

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

    def queries_so_far():
        return connection.execute("SELECT sum(queries) FROM gp_stat_query_totals").fetchone()[0]

    def report(reports):
        before = queries_so_far()
        calls = ", ".join(f"figure({n}, {reports})" for n in range(CALLS))
        return rig.attempt(connection, f"SELECT {calls} FROM sale WHERE id = 1"), queries_so_far() - before

    expected, quiet = report(False)
    if quiet < CALLS:
        rig.undecided(f"only {quiet} queries of the control were counted")
    got, loud = report(True)
    rig.verdict(got != expected or loud > 8 * quiet, f"{quiet} queries without notices; with them {loud}: {got!s:.20}")
