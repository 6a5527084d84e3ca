"""The last price up to each sale's day takes the square of the rows if the bound is `price.at::date <= sale.day` and the order is `price.at DESC`.

    ... JOIN price p ON p.item = s.item AND p.at < s.day + 1      -- row_number() OVER (PARTITION BY s.id ORDER BY p.at DESC) = 1: a fraction of a second
    ... JOIN price p ON p.item = s.item AND p.at::date <= s.day   -- the same rows: every earlier price is paired with each sale

EXPLAIN says `Pairs: looked up by range`, which the page calls a good form. The same happens in a subquery with ORDER BY ... LIMIT 1,
and with a delay, as in `p.at + interval '1 hour' <= s.at`.

Cause: `Correlation::finds` in crates/planner/src/as_of/steps.rs wants the first sort key to be the bound's very expression,
though a cast to date, `date_trunc` or an added interval keeps its order. A bound with one end then counts as a range for EXPLAIN, though it lets half of the pairs through.
"""

import rig

ROWS = 400_000
PROCESSOR_SECONDS = 12


def last_prices(bound):
    return f"""SELECT count(*), sum(price) FROM (SELECT p.price, row_number() OVER (PARTITION BY s.id ORDER BY p.at DESC) AS place
                                                 FROM sale s JOIN price p ON p.item = s.item AND {bound}) pairs WHERE place = 1"""


with rig.Cluster() as cluster, cluster.connect() as connection:
    connection.execute(f"""CREATE TABLE price AS SELECT i % 3 AS item, TIMESTAMP '2024-01-01' + i * interval '1 minute' AS at, i % 997 * 0.01 AS price
                           FROM generate_series(1, {ROWS}) i""")
    connection.execute(f"CREATE TABLE sale AS SELECT i AS id, i % 3 AS item, DATE '2024-01-01' + i / 1440 AS day FROM generate_series(1, {ROWS}) i")
    connection.execute("ANALYZE")
    expected = rig.attempt_within(PROCESSOR_SECONDS, cluster, connection, last_prices("p.at < s.day + 1"))
    if isinstance(expected, str) or expected[0][0] != ROWS:
        rig.undecided(f"with a bound on the time itself, the query gave {expected}")
    query = last_prices("p.at::date <= s.day")
    pairs = [line.strip() for (line,) in connection.execute(f"EXPLAIN {query}") if "Pairs:" in line]
    got = rig.attempt_within(PROCESSOR_SECONDS, cluster, connection, query)
    rig.verdict(got != expected, f"by the time: {expected}; by its date: {got} within {PROCESSOR_SECONDS} processor seconds, and EXPLAIN says {pairs}")
