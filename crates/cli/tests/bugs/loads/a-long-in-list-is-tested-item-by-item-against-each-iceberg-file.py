"""A look-up of many ids, `WHERE id IN (...)` as a tool writes it, takes the coordinator the product of the ids and the Iceberg table's files: on a table of 2,000 files and 41 columns that Spark wrote,
4 s for 5,000 ids and 16 s for 20,000, where `id + 0 IN (...)` reads every file in under 1 s. A table of 200,000 files would take minutes for a query that reads a few of them.
A cancel or a timeout ends the statement at once, but its thread goes on to the end of the manifest.
"""

import tempfile

import rig  # First, so that a missing package is not taken for the bug.
import _iceberg
import pyarrow as pa

OLD_FILES, IDS = 4000, range(1_000_000, 1_020_000)


def file(ids, **more):
    bounds = {1: (ids[0].to_bytes(8, "little"), ids[-1].to_bytes(8, "little"))}
    return {"rows": _iceberg.with_ids(pa.table({"id": list(ids)}), [1]), "bounds": bounds, **more}


def look_up(operand):
    return f"SELECT count(*) FROM events WHERE {operand} IN ({', '.join(map(str, IDS))})"


def seconds(query):
    before = rig.processes.processor_seconds(pids)
    outcome = rig.attempt(db, query)
    return round(rig.processes.processor_seconds(pids) - before, 1), outcome


with tempfile.TemporaryDirectory() as folder, rig.Cluster("--load-folder", folder, hosts=3, segments_per_host=1) as cluster:
    _iceberg.write(f"{folder}/events", [("id", "long")], [file(range(10), names=[f"old-{number}.parquet" for number in range(OLD_FILES)]), file(IDS)])
    db = cluster.connect()
    db.execute("CREATE EXTERNAL TABLE events (id bigint) LOCATION ('events') FORMAT 'iceberg'")
    pids = [process["pid"] for process in cluster.processes()]
    (unpruned, control), (pruned, seen) = seconds(look_up("id + 0")), seconds(look_up("id"))
    if not control == seen == [(len(IDS),)]:
        rig.undecided(f"the look-ups gave {control} and {seen}")
    rig.verdict(pruned > 3 * unpruned, f"{len(IDS)} ids among {OLD_FILES} files took {pruned} s of processor time, and {unpruned} s without pruning")
