"""An external table has thousands of files with long names. Analysts ask for its first row at the same time, so each has every host list them all."""

import tempfile
from pathlib import Path

import rig
from _caps import Watch
from _crowds import at_once

DAYS, FILES_A_DAY, ANALYSTS = 4, 700, 36
FOLDERS = "/".join(["europe_middle_east_and_africa_" * 8] * 2)

with tempfile.TemporaryDirectory(prefix="ledgerline-lake-") as lake:
    for day in range(DAYS):
        folder = Path(lake, "scans", FOLDERS, f"day={day}")
        folder.mkdir(parents=True)
        for part in range(FILES_A_DAY):
            (folder / f"part-{part:05}-{'3f1c2a9e-77aa-4c1b-9d0e-5b6a7c8d9e0f' * 6}.csv").write_text(f"{part},x\n")

    with rig.Cluster("--load-folder", lake, "--segment-memory", "128MiB", hosts=2, segments_per_host=1) as cluster, Watch(cluster) as watch:
        cluster.connect().execute("CREATE EXTERNAL TABLE scans (id int, code text, day int) LOCATION ('scans') FORMAT 'csv'")
        answers = at_once(cluster, ANALYSTS, lambda session, _: rig.attempt(session, "SELECT count(*) FROM (SELECT * FROM scans LIMIT 1) s"))
        faults = watch.faults()
        rig.verdict(faults or set(answers) != {"[(1,)]"}, f"the queries gave {dict(answers)}, and {faults or 'no cap was passed'}")
