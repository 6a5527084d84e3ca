"""A plain join shows a role the values of rows that a policy, or a security barrier, hides by NOT EXISTS.

The role's cast is computed for a hidden row, and its error quotes the value. The join's other side chooses which rows.

Promise: policies and barriers leak nothing by errors.
Cause: `planner::runtime_filter::sources` gives a higher join's filter to both sides of the policy's anti join. It thins the list of
hidden keys, but the table's scan leaves it out while most rows pass (`FilterTrial::rests`). Hidden rows then pass the anti join, and
reach the role's expressions before the higher join drops them.
Control: the same queries give their answers with `ledgerline.runtime_filters = off`.
"""

import psycopg
import rig

IS_OPEN = "NOT EXISTS (SELECT FROM embargo e WHERE e.shipper_id = billed.shipper_id)"
QUERIES = [
    "SELECT count(*) FROM {} JOIN shipper USING (shipper_id) WHERE tier = 0 AND note::int > 0",
    "SELECT sum(n) FROM (SELECT shipper_id, sum(note::int) AS n FROM {} GROUP BY 1) s JOIN shipper USING (shipper_id) WHERE tier = 0",
]


def errors_of(connection, filters):
    connection.execute(f"RESET ROLE; SET ledgerline.runtime_filters = {filters}; SET ROLE ann")
    errors = []
    for relation in ("billed", "open_billed"):
        for query in QUERIES:
            try:
                connection.execute(query.format(relation))
            except psycopg.DataError as error:
                errors.append(f"{relation}: {error}")
    return errors


with rig.Cluster(hosts=3, segments_per_host=1) as cluster, cluster.connect() as connection:
    # Tier 0 has nine rows in ten. Tier 19 is hidden.
    connection.execute(f"""
        CREATE TABLE shipper AS SELECT i AS shipper_id, i % 20 AS tier FROM generate_series(0, 29999) i DISTRIBUTED BY (shipper_id);
        CREATE TABLE embargo AS SELECT shipper_id FROM shipper WHERE tier = 19 DISTRIBUTED BY (shipper_id);
        CREATE TABLE billed AS
        SELECT shipper_id, CASE WHEN shipper_id % 20 = 19 THEN 'the secret of ' || shipper_id ELSE '10' END AS note
        FROM (SELECT CASE WHEN i % 11 = 0 THEN i % 30000 ELSE i % 1500 * 20 END AS shipper_id FROM generate_series(0, 899999) i) s
        DISTRIBUTED BY (shipper_id);
        ALTER TABLE billed ENABLE ROW LEVEL SECURITY;
        CREATE POLICY open_only ON billed USING ({IS_OPEN});
        CREATE VIEW open_billed WITH (security_barrier) AS SELECT * FROM billed WHERE {IS_OPEN};
        CREATE ROLE ann;
        GRANT SELECT ON shipper, embargo, billed, open_billed TO ann""")
    connection.execute("ANALYZE")
    if errors := errors_of(connection, "off"):
        rig.undecided(f"the control failed: {errors}")
    errors = errors_of(connection, "on")
    rig.verdict(bool(errors), "\n".join(errors) or "no hidden value was shown")
