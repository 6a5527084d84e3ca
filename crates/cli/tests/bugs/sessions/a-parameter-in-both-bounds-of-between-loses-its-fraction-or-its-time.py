"""`amount BETWEEN $1 AND $1 + 1` describes $1 as an integer, and `at BETWEEN $1 AND $1::date + 1` as a date. So asyncpg
cuts 1.75 to 1 and 18:00 to midnight, and the query gives other rows without an error. Release 0.3.0 answered both rightly.
`at BETWEEN $1 AND $1 + interval '1 day'` gives 42883, as it did in 0.3.0.

Promise: a result equals PostgreSQL's, and a parameter takes its type from its first use.
Cause: `Binder::between` binds both bounds before it compares the value with the lower, so the upper one types the parameter.
Control: the same condition written with >= and <=, which is what PostgreSQL makes of BETWEEN.
"""

import asyncio
from datetime import datetime
from decimal import Decimal

import asyncpg
import rig

SETUP = """
CREATE TABLE sale (id int, amount numeric(10, 2), at timestamp);
INSERT INTO sale SELECT g, g / 4.0, timestamp '2024-01-01' + g * interval '1 hour' FROM generate_series(1, 100) g
"""
EVENING = datetime.fromisoformat("2024-01-02 18:00")
CASES = [
    ("amount", "$1 + 1", Decimal("1.75"), range(7, 12)),
    ("at", "$1::date + 1", EVENING, range(42, 49)),
    ("at", "$1 + interval '1 hour'", EVENING, range(42, 44)),
]


async def ids(connection, condition, value):
    try:
        return [row[0] for row in await connection.fetch(f"SELECT id FROM sale WHERE {condition} ORDER BY id", value)]
    except asyncpg.PostgresError as error:
        return error.sqlstate


async def wrong_answers(dsn):
    connection = await asyncpg.connect(dsn.partition("?")[0])
    await connection.execute(SETUP)
    wrong = []
    for column, upper, value, expected in CASES:
        if (got := await ids(connection, f"{column} >= $1 AND {column} <= {upper}", value)) != list(expected):
            rig.undecided(f"the control for {upper} gave {got}")
        if (got := await ids(connection, f"{column} BETWEEN $1 AND {upper}", value)) != list(expected):
            wrong.append(f"{column} BETWEEN $1 AND {upper} for {value}: {got}, not {list(expected)}")
    await connection.close()
    return wrong


with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    wrong = asyncio.run(wrong_answers(cluster.dsn))
rig.verdict(wrong, "\n".join(wrong) or "BETWEEN gave the rows of its two comparisons")
