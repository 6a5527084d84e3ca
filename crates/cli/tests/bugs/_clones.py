"""A table whose clones outlive it, and a check that every copy stores their bytes once."""

import rig
from _room import require, rows, stored_mib

ROWS = 200_000
TABLES = ("sibling_1", "sibling_2", "generation_3", "generation_4")


def make_clones(db):
    db.execute(f"CREATE TABLE generation_0 AS {rows(ROWS)} DISTRIBUTED BY (id)")
    for clone, origin in [("sibling_1", 0), ("sibling_2", 0), *((f"generation_{n + 1}", n) for n in range(4))]:
        db.execute(f"CREATE TABLE {clone} CLONE generation_{origin}")
    db.execute("TRUNCATE generation_0; DROP TABLE generation_1, generation_2")


def await_retirement(cluster):
    """Returns when only the clones that are left have names among the tables' files."""
    folders = list(cluster.dir.glob("h*/segment-*"))
    require(lambda: all(len(list(folder.glob("files/*"))) == len(TABLES) for folder in folders), "the origins have gone")


def check_stored_once(cluster, segments):
    with cluster.connect("h0") as db:
        counts = [rig.attempt(db, f"SELECT count(DISTINCT hash) FROM {table}") for table in TABLES]
    sizes = [round(stored_mib(folder), 1) for folder in cluster.dir.glob("h*/segment-*")]
    share = 68 * ROWS / segments / (1 << 20)
    rig.verdict(max(sizes) > 1.3 * share or counts != [[(ROWS,)]] * len(TABLES), f"the copies store {sizes} MiB of {share:.1f}, and the tables have {counts}")
