"""asyncpg cannot read a whole row of a table that has an enum or a domain, as in `SELECT array_agg(crate) FROM crate`, nor of a composite type with one.

It raises OutdatedSchemaCacheError, "unexpected data type of composite type attribute", every time. The binary form of a row has each field's type,
and a driver compares that with `pg_attribute`. Ledgerline sends `anyenum` for an enum, an oid that is in no catalog for an array of one, and the base
type for a domain. PostgreSQL sends the column's type.
"""

import asyncio

import asyncpg
import psycopg
import rig


async def read(dsn, tables):
    named = psycopg.conninfo.conninfo_to_dict(dsn)
    outcomes = {}
    for table in tables:
        client = await asyncpg.connect(host=named["host"].split(",")[0], port=named["port"].split(",")[0], user=named["user"], database=named["dbname"])
        try:
            outcomes[table] = tuple(await client.fetchval(f"SELECT it FROM {table} it"))
        except (asyncpg.PostgresError, asyncpg.InternalClientError) as error:
            outcomes[table] = getattr(error, "sqlstate", None) or str(error)
        await client.close()
    return outcomes


with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    cluster.connect().execute("""
        CREATE TYPE stage AS ENUM ('packed', 'shipped');
        CREATE DOMAIN grams AS integer CHECK (VALUE > 0);
        CREATE TABLE plain (id int, stage text);
        CREATE TABLE staged (id int, stage stage);
        CREATE TABLE weighed (id grams, stage text);
        INSERT INTO plain VALUES (1, 'packed');
        INSERT INTO staged VALUES (1, 'packed');
        INSERT INTO weighed VALUES (1, 'packed')""")
    outcomes = asyncio.run(read(cluster.dsn, ["plain", "staged", "weighed"]))
    if outcomes["plain"] != (1, "packed"):
        rig.undecided(f"the control gave {outcomes['plain']}")
    rig.verdict(any(it not in ((1, "packed"), "0A000") for it in outcomes.values()), f"asyncpg got {outcomes}")
