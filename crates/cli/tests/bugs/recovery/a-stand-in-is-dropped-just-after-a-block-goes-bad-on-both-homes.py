"""A host returns, and one block is bad on both homes when the stand-in, which has it sound, is due to be dropped. No row may be lost."""

from pathlib import Path

import rig
from _hosts import kill, start
from _lost_segments import ALL_ENTRIES, ENTRIES, homes_of, largest_file, points, run, sound_entries, spoil, until

with rig.Cluster(segments_per_host=1) as cluster:

    def is_due():
        readers = {int(path.name) for path in Path(points.folder.name, "read_back").iterdir()}
        return any(copy["pid"] in readers for copy in cluster.processes(segment=3))

    run(cluster, f"CREATE TABLE entry AS {ENTRIES}", "VACUUM entry")
    homes = [Path(copy["dir"]) for copy in homes_of(cluster, 3)]
    name = largest_file(homes[0] / "files").name
    with points.holding("read_back"):
        kill(cluster, "h3")
        until("a stand-in had the file", lambda: set(cluster.dir.glob(f"h*/segment-3/files/{name}")) - {home / "files" / name for home in homes})
        start(cluster, "h3")
        until("the stand-in was due to go", is_due)
        for home in homes:
            spoil(home / "files" / name)
    until("the stand-in had gone", lambda: len(list(cluster.dir.glob("h*/segment-3"))) == 2)
    rows = sound_entries(cluster, "entry")
    rig.verdict(rows != ALL_ENTRIES, f"once the stand-in has gone, the table gives {rows}")
