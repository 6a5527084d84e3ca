"""A plain join on two keys shows a role the values of rows that a policy hides by NOT EXISTS.

The second key is her cast, which is computed for a hidden row. Its error quotes the value.

Promise: policies and barriers leak nothing by errors.
Cause: a Prefilter has only the keys that make its filter. So `Connector::connect` in crates/planner/src/runtime_filter.rs does not see that
another key of the join above it can fail. The filter thins the policy's list of hidden keys, while the table's scan leaves it out.
Control: the same query gives its answer with `predicate_transfer` among `ledgerline.disabled_rules`.
"""

import psycopg
import rig

QUERY = """SELECT count(*) FILTER (WHERE b.note < c.memo)
    FROM claim c JOIN billed b ON b.shipper_id = c.shipper_id AND c.id = b.note::int"""


def error_of(connection, disabled_rules):
    connection.execute(f"RESET ROLE; SET ledgerline.disabled_rules = '{disabled_rules}'; SET ROLE ann")
    try:
        connection.execute(QUERY)
    except psycopg.DataError as error:
        return str(error)
    return None


with rig.Cluster(hosts=3, segments_per_host=1) as cluster, cluster.connect() as connection:
    # The first rows all have shippers with claims, so the scan finds the filter useless.
    connection.execute("""
        CREATE TABLE embargo AS SELECT i AS shipper_id FROM generate_series(19, 29999, 20) i DISTRIBUTED BY (shipper_id);
        CREATE TABLE billed AS
        SELECT shipper_id, CASE WHEN shipper_id % 20 = 19 THEN 'secret ' || shipper_id ELSE '1' END AS note
        FROM (SELECT i, CASE WHEN i < 150000 THEN i % 100 * 20 ELSE i % 30000 END AS shipper_id FROM generate_series(0, 599999) i) s
        ORDER BY i DISTRIBUTED BY (shipper_id);
        CREATE TABLE claim AS
        SELECT i AS number, i AS id, i % 100 * 20 AS shipper_id, repeat(md5(i::text), 2) AS memo FROM generate_series(1, 300000) i
        DISTRIBUTED BY (number);
        ALTER TABLE billed ENABLE ROW LEVEL SECURITY;
        CREATE POLICY open_only ON billed USING (NOT EXISTS (SELECT FROM embargo e WHERE e.shipper_id = billed.shipper_id));
        CREATE ROLE ann;
        GRANT SELECT ON embargo, billed, claim TO ann""")
    connection.execute("ANALYZE")
    if error := error_of(connection, "predicate_transfer"):
        rig.undecided(f"the control failed: {error}")
    error = error_of(connection, "")
    rig.verdict(bool(error), error or "no hidden value was shown")
