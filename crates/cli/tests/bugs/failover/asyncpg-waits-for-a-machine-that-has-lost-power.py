"""All packets between a client and its coordinator are dropped, as when that machine loses power. With the printed DSN, libpq gives up within a minute.
asyncpg goes on waiting, for a result or for its statement to arrive.
Cause: it takes no limit on silence from a DSN, and a dead machine can tell it nothing (journal/bugs/suspicions-neighbours.md).
"""

import asyncio
import subprocess
import threading

import asyncpg
import psycopg
import rig

rig.need_own_network()
PROMISED_SECONDS = 60


def drop_packets(dsn):
    """Those of every coordinator's clients, since the drivers need not have chosen the same one."""
    ports = "{" + psycopg.conninfo.conninfo_to_dict(dsn)["port"] + "}"
    rules = f"table inet dead {{ chain input {{ type filter hook input priority 0; tcp dport {ports} drop; tcp sport {ports} drop; }}; }}\n"
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


async def main(cluster):
    busy, idle = await asyncpg.connect(cluster.dsn), await asyncpg.connect(cluster.dsn)
    libpq = cluster.connect()
    waiting = {"awaits a result": asyncio.create_task(busy.execute("SELECT pg_sleep(600)"))}
    await asyncio.sleep(1)
    drop_packets(cluster.dsn)
    waiting["has sent a statement since"] = asyncio.create_task(idle.execute("SELECT 1"))
    control = threading.Thread(target=rig.attempt, args=(libpq, "SELECT 1"), daemon=True)
    control.start()
    await asyncio.wait(waiting.values(), timeout=PROMISED_SECONDS + 5)
    stuck = [what for what, task in waiting.items() if not task.done()]
    busy.terminate()
    idle.terminate()
    await asyncio.gather(*waiting.values(), return_exceptions=True)
    return stuck, control


with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    stuck, control = asyncio.run(main(cluster))
    control.join(PROMISED_SECONDS)
    if control.is_alive():
        rig.undecided("libpq still waits too")
    rig.verdict(stuck, f"after over a minute of silence, the clients of asyncpg that still wait: {stuck}")
