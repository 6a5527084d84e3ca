"""Whole files are renamed into a shared load folder while a feed lists it. The load gives 55000, as if the hosts had different folders.

Promise: docs/loading.md: "write a file under such a name and then rename it".
Cause: each host lists the folder at a moment of its own, and any difference was refused.
Control: every file is loaded once in the end.
"""

import itertools
import tempfile
import threading
from pathlib import Path

import rig

LOAD = "COPY scan FROM 'feed' (FORMAT csv, FILE_LOG scan_files)"
LOADS, FILES_A_LOAD = 8, 200

with tempfile.TemporaryDirectory() as folder, rig.Cluster("--load-folder", folder, hosts=3, segments_per_host=1) as cluster:
    (feed := Path(folder, "feed")).mkdir()
    numbers = itertools.count()

    def deliver(files):
        for number in itertools.islice(numbers, files):
            (feed / "_part").write_text(f"{number}\n")
            (feed / "_part").rename(feed / f"{number}.csv")

    db = cluster.connect()
    db.execute("CREATE TABLE scan (id int)")
    deliver(1)
    outcomes = []
    for _ in range(LOADS):
        (sender := threading.Thread(target=deliver, args=[FILES_A_LOAD])).start()
        outcomes.append(rig.attempt(db, LOAD))
        sender.join()
    db.execute(LOAD)
    counts = db.execute("SELECT count(*), count(DISTINCT id) FROM scan").fetchone()
    is_whole = counts == (1 + LOADS * FILES_A_LOAD,) * 2
    rig.verdict(not is_whole or "55000" in outcomes, f"the loads gave {outcomes}, and the table has {counts}")
