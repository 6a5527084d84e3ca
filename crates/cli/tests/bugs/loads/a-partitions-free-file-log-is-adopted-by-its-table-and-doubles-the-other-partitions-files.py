"""Two partitions are loaded, each with its own FILE_LOG. The first one's log belongs to no table (staged by RESET, as a log from before cluster version 6 is).
A load of the whole table with that log must not adopt it, and load the second partition's file again.

Promise: docs/loading.md: "no file is doubled or missed", and 55000 "when a partition's log is first used for the rest of its table".
Control: the same load gives 55000 while the log belongs to the first partition.
"""

import tempfile
from pathlib import Path

import rig


def load(table, days, log):
    return rig.attempt(db, f"COPY {table} FROM '{days}.csv' (FORMAT csv, FILE_LOG {log})")


def days_after(table, is_free, by_empty_partition=False):
    db.execute(f"CREATE TABLE {table} (day int) PARTITION BY LIST (day)")
    for day in 1, 2, 3:
        db.execute(f"CREATE TABLE {table}{day} PARTITION OF {table} FOR VALUES IN ({day})")
    if [load(f"{table}{day}", day, f"{table}{day}_files") for day in (1, 2)] != ["COPY 1"] * 2:
        rig.undecided("the first loads failed")
    if is_free:
        db.execute(f"ALTER TABLE {table}1_files RESET (file_log_of)")
    if by_empty_partition:
        load(f"{table}3", 3, f"{table}1_files")
    load(f"{table}2" if by_empty_partition else table, 2, f"{table}1_files")
    return [day for (day,) in db.execute(f"TABLE {table} ORDER BY 1")]


with tempfile.TemporaryDirectory() as folder, rig.Cluster("--load-folder", folder, hosts=3, segments_per_host=1) as cluster:
    for day in 1, 2, 3:
        Path(folder, f"{day}.csv").write_text(f"{day}\n")
    db = cluster.connect()
    control = [days_after("a", False), days_after("b", False, True)]
    if control != [[1, 2]] * 2:
        rig.undecided(f"with a log that belongs to its partition, the tables have {control}")
    seen = [days_after("c", True), days_after("d", True, True)]
    rig.verdict(any(days.count(2) > 1 for days in seen), f"the tables have the days {seen}")
