"""A join to a rate card, on its period and on a range of postcodes, takes the square of its rows if the period is written first.

    ship JOIN zone ON postcode BETWEEN lo AND hi AND day BETWEEN since AND until     -- a tenth of a second
    ship JOIN zone ON day BETWEEN since AND until AND postcode BETWEEN lo AND hi     -- a hundred times that for 200,000 rows, and minutes for a million

Each shipment has exactly one partner. EXPLAIN says `Pairs: looked up by range` of both, which the page calls a good form, and estimates the same time.
The same happens with an open end, with the postcodes in WHERE, and when payments are matched to invoices by a few days and then a tolerance of the amount.

Cause: `Sides::band` in crates/plan/src/lookup/band.rs keeps one pair of limits, and of equally kindred pairs the first that is written.
It asks neither the statistics nor the rows which of them narrows the search, and the other range is a filter on every pair that the first lets through.
"""

import rig

ROWS = 600_000
SUM = "SELECT count(*), sum(price) FROM ship JOIN zone ON "
POSTCODE, PERIOD = "postcode BETWEEN lo AND hi", "day BETWEEN since AND until"
PROCESSOR_SECONDS = 12

with rig.Cluster() as cluster, cluster.connect() as connection:
    connection.execute(f"""CREATE TABLE zone AS SELECT i * 10 AS lo, i * 10 + 9 AS hi, make_date(y, 1, 1) AS since, make_date(y, 12, 31) AS until, i % 50 * 0.1 AS price
                           FROM generate_series(1, {ROWS // 4}) i, generate_series(2024, 2025) y""")
    connection.execute(f"""CREATE TABLE ship AS SELECT i AS id, (10 + i::bigint * 7919 % {ROWS // 4 * 10})::int AS postcode, DATE '2024-01-01' + i % 730 AS day
                           FROM generate_series(1, {ROWS}) i""")
    connection.execute("ANALYZE")
    expected = rig.attempt_within(PROCESSOR_SECONDS, cluster, connection, f"{SUM}{POSTCODE} AND {PERIOD}")
    if isinstance(expected, str) or expected[0][0] != ROWS:
        rig.undecided(f"with the postcodes first, the join gave {expected}")
    got = rig.attempt_within(PROCESSOR_SECONDS, cluster, connection, f"{SUM}{PERIOD} AND {POSTCODE}")
    rig.verdict(got != expected, f"postcodes first: {expected}; period first: {got} within {PROCESSOR_SECONDS} processor seconds")
