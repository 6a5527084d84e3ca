"""Loads fill every disk until they get 53100. Each host is then lost in turn, and at last rows are deleted to make room.

Promise: docs/disk.md: on full disks reads and small commits go on, a lost host's return makes the cluster whole with no operator, and DELETE and
VACUUM give room back. `status`, `gp_disk_free` and the metrics show the room, and `would_not_survive` counts it.
"""

import shutil
import urllib.request
from functools import partial

import psycopg
import rig
from _disks import load_until_full, small_disks

MEBIBYTES, ROWS = 150, 300_000
LOAD = f"INSERT INTO reading SELECT id, random(), random(), random(), random() FROM generate_series(1, {ROWS}) id"
LOADED = f"INSERT 0 {ROWS}"
wait_for = rig.processes.wait_for


def require(holds, what):
    if not holds:
        rig.verdict(True, f"{what}\n{cluster.command('status').stdout}")


def ask(sql):
    try:
        with cluster.connect(options="-c statement_timeout=60s") as connection:
            return rig.attempt(connection, sql)
    except psycopg.Error:
        return "no connection"


def is_served(number):
    """The insert may be repeated, whatever became of the last try."""
    insert = f"INSERT INTO entry SELECT id FROM generate_series({number} * 100, {number} * 100 + 99) id WHERE id NOT IN (SELECT id FROM entry)"
    counts = "SELECT (SELECT count(*) FROM reading), (SELECT count(*) FROM entry)"
    return ask(insert).startswith("INSERT") and ask(counts) == [(loads * ROWS, 100 * (number + 1))]


def scrape(console):
    return urllib.request.urlopen(console.rstrip("/") + "/metrics").read().decode()


def look_at_still_disks():
    """The status, and the free bytes of each disk. Nothing if a merge changed them meanwhile."""
    before = [shutil.disk_usage(folder).free for folder in folders]
    status = cluster.status()
    is_still = all(abs(shutil.disk_usage(folder).free - free) < 1 << 20 for folder, free in zip(folders, before))
    return (status, before) if is_still else None


def check_figures():
    status, free_bytes = wait_for(look_at_still_disks, 30) or rig.undecided("the disks never came to rest")
    require([sorted(disk) for disk in status["disks"]] == [["free_bytes", "host", "total_bytes"]] * 4, f"disks are {status['disks']}")
    for disk, folder, free in zip(status["disks"], folders, free_bytes):
        is_near = abs(disk["free_bytes"] - free) < 20 << 20
        require(is_near and (disk["host"], disk["total_bytes"]) == (folder.name, MEBIBYTES << 20), f"{folder.name} is shown as {disk}")
    losses = {loss["name"] for loss in status["would_not_survive"] if "room to rebuild" in str(loss["reasons"])}
    require(losses == {folder.name for folder in folders}, f"would_not_survive counts space for {losses}")
    view = ask("SELECT count(DISTINCT dfhostname), max(total_bytes), bool_and(dfspace = free_bytes / 1024) FROM gp_toolkit.gp_disk_free")
    require(view == [(4, MEBIBYTES << 20, True)], f"gp_disk_free gave {view}")
    require(wait_for(lambda: "public.reading: " in cluster.command("status").stdout, 30), "status names no large table")
    wanted = ['ledgerline_disk_free_bytes{host="h3"', 'ledgerline_table_bytes{schema="public",table="reading"}']
    require(wait_for(lambda: all(map(scrape(status["console"]).count, wanted)), 30), "the metrics lack the disks or the tables")


with rig.Cluster(hosts=4, segments_per_host=1) as cluster, small_disks(cluster, MEBIBYTES) as folders:
    ask("CREATE TABLE reading (id int, a float8, b float8, c float8, d float8) DISTRIBUTED BY (id); CREATE TABLE entry (id int)")
    loads = load_until_full(ask, LOAD, "reading", least_megabytes=170)
    require(cluster.heal(), "full disks alone made the cluster unhealthy")
    check_figures()
    for number, folder in enumerate(folders):
        cluster.signal(cluster.processes(host=folder.name))
        require(wait_for(partial(is_served, number), 60, every=0.5), f"there was no service without {folder.name}")
        require(wait_for(lambda: "there is no room on" in cluster.command("status").stdout, 30), "status does not say that room is lacking")
        require(cluster.heal(), f"the cluster was not whole when {folder.name} was back")
    done = [ask("DELETE FROM reading WHERE id % 2 = 0"), ask("VACUUM reading")]
    require(done == [f"DELETE {loads * ROWS // 2}", "VACUUM"], f"DELETE and VACUUM gave {done}")
    require(wait_for(lambda: ask(LOAD) == LOADED, 60, every=1), "no load fits after half of the rows have gone")
    require((rows := ask("SELECT count(*) FROM reading")) == [(loads * ROWS // 2 + ROWS,)], f"the table has {rows} rows")
    rig.verdict(False, f"{loads} loads filled the disks, each host's loss was outlasted, and a DELETE gave room back")
