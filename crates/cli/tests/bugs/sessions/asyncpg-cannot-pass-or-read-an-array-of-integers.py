"""With asyncpg, `id = ANY($1)` for a list of integers fails with 0A000, as does a query that returns such an array.

Promise: asyncpg works (P270).
Cause: to look up a type, asyncpg first asks for `current_setting('jit')`, and bears only 42704. crates/session/src/settings.rs
lets SET pass for that hint, but gives 0A000 when it is read.
Control: an array of text, for which asyncpg looks nothing up.
"""

import asyncio

import asyncpg
import psycopg
import rig


async def ask(dsn, sql, *values):
    named = psycopg.conninfo.conninfo_to_dict(dsn)
    host, port = (named[key].split(",")[0] for key in ("host", "port"))
    db = await asyncpg.connect(host=host, port=int(port), user=named["user"], database=named["dbname"])
    try:
        return await db.fetchval(sql, *values)
    except asyncpg.PostgresError as error:
        return f"{error.sqlstate} {error}"
    finally:
        await db.close()


with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    if (control := asyncio.run(ask(cluster.dsn, "SELECT 'a' = ANY($1)", ["a"]))) is not True:
        rig.undecided(f"the control gave {control}")
    seen = [asyncio.run(ask(cluster.dsn, "SELECT 1 = ANY($1)", [1, 2])), asyncio.run(ask(cluster.dsn, "SELECT ARRAY[1, 2]"))]
    rig.verdict(seen != [True, [1, 2]], f"asyncpg got {seen}")
