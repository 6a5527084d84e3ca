"""Uses a cluster through asyncpg's pool, which resets each connection as it is given back. The argument is the DSN."""

import asyncio
import json
import sys

import asyncpg


async def pool_resets_its_connections(pool, other):
    async with pool.acquire() as connection:
        await connection.execute("SET timezone = 'Asia/Tokyo'")
        await connection.execute("SELECT pg_advisory_lock($1)", 7)
        assert not await other.fetchval("SELECT pg_try_advisory_xact_lock($1)", 7)
    assert await other.fetchval("SELECT pg_try_advisory_xact_lock($1)", 7)
    assert await pool.fetchval("SHOW timezone") == "UTC"


async def json_and_rows_travel_in_binary(pool):
    await pool.execute("CREATE TABLE event (id int, body jsonb)")
    await pool.copy_records_to_table("event", records=[(i, json.dumps({"gate": i % 3})) for i in range(99)])
    await pool.executemany("INSERT INTO event VALUES ($1, $2)", [(100, '{"b":1, "a":[]}')])
    assert await pool.fetchval("SELECT count(*) FROM event WHERE body @> $1", '{"gate": 1}') == 33
    assert await pool.fetchval("SELECT ROW(id, body) FROM event WHERE id = $1", 100) == (100, '{"a": [], "b": 1}')


async def plans_come_as_json(pool):
    def nodes(node):
        return [node, *(below for child in node.get("Plans", []) for below in nodes(child))]

    [explained] = json.loads(await pool.fetchval("EXPLAIN (FORMAT JSON, ANALYZE) SELECT * FROM event e WHERE id < 10"))
    [scan] = [node for node in nodes(explained["Plan"]) if node["Node Type"] == "Scan"]
    assert (scan["Relation Name"], scan["Alias"], scan["Filter"], scan["Actual Rows"]) == ("event", "e", "e.id < 10", 10), scan
    assert explained["Execution Time"] > 0 and explained["Plan"]["Total Cost"] >= 0 and explained["Plan"]["Plan Rows"] > 0


async def main():
    async with asyncpg.create_pool(sys.argv[1], min_size=1, max_size=1) as pool:
        await pool_resets_its_connections(pool, await asyncpg.connect(sys.argv[1]))
        await json_and_rows_travel_in_binary(pool)
        await plans_come_as_json(pool)


asyncio.run(main())
