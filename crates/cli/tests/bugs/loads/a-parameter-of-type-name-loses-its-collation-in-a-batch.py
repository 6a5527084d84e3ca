"""A parameter of type `name` has the collation "C", also in a batch of UPDATEs."""

import asyncio

import asyncpg
import rig
from harness.postgres import server


async def stored(connecting, setting=None):
    connection = await connecting
    if setting:
        await connection.execute(f"SET ledgerline.batch_inserts = {setting}")
    await connection.execute("CREATE TEMP TABLE t (id int PRIMARY KEY, folded text); INSERT INTO t SELECT generate_series(1, 3)")
    await connection.executemany("UPDATE t SET folded = upper($2::name) WHERE id = $1", [(n, "émile") for n in (1, 2, 3)])
    values = [row[0] for row in await connection.fetch("SELECT folded FROM t ORDER BY id")]
    await connection.close()
    return values


with server() as reference, rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    expected = asyncio.run(stored(asyncpg.connect(host=reference.folder, user="ledgerline", database="postgres")))
    singly, together = (asyncio.run(stored(asyncpg.connect(host="127.0.0.1", port=11000, user="ledgerline", database="ledgerline"), it)) for it in ("off", "on"))
    if singly != expected:
        rig.undecided(f"singly it stores {singly}, and PostgreSQL {expected}")
    rig.verdict(together != expected, f"the batch stores {together}; single statements and PostgreSQL store {expected}")
