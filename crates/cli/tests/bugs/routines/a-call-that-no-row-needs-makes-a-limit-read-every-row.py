"""A query with a LIMIT, or a cursor, computes all of its rows first if an untaken branch has a call that sends a notice.

Promise: no query hangs. PostgreSQL gives the first row at once.
Cause: `parts_to_probe` goes beneath the LIMIT, and the probe runs that part, or a cursor's whole query, to its end.
Control: the same call without the notice.
"""

import rig

QUERY = "SELECT i + j > 0, CASE WHEN i + j < 0 THEN fallback({}) END FROM generate_series(1, 1000000) i, generate_series(1, 100000) j"

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    connection = cluster.connect(options="-c statement_timeout=15s")
    connection.execute("""CREATE FUNCTION fallback(reports boolean) RETURNS int STABLE LANGUAGE plpgsql AS $$
        BEGIN
            IF reports THEN RAISE NOTICE 'falling back'; END IF;
            RETURN 0;
        END $$""")

    def first_rows(reports):
        limited = rig.attempt(connection, QUERY.format(reports) + " LIMIT 1")
        connection.execute("BEGIN")
        declared = rig.attempt(connection, "DECLARE pairs CURSOR FOR " + QUERY.format(reports))
        fetched = rig.attempt(connection, "FETCH pairs")
        connection.execute("ROLLBACK")
        return limited, declared, fetched

    quiet = first_rows(False)
    if "57014" in quiet:
        rig.undecided(f"the control gave {quiet}")
    loud = first_rows(True)
    rig.verdict(loud != quiet, f"{loud}; without the notice, {quiet}")
