"""An export with PARTITION_BY has lost a folder's only file, or its manifest. Each reader whose location takes that file in must get 55000.

Promise: docs/external-data.md: a reader of any folder of an export gets all of its rows there, none, or an error.
"""

import shutil
import tempfile
from pathlib import Path

import rig

EXPORT = "COPY source TO 'out/' (FORMAT csv, PARTITION_BY (year, month))"
wrong = []


def expect(case, location, wanted, condition="true"):
    db.execute(f"CREATE EXTERNAL TABLE back (LIKE source) LOCATION ('{location}') FORMAT 'csv'")
    seen = rig.attempt(db, f"SELECT count(*) FROM back WHERE {condition}")
    db.execute("DROP EXTERNAL TABLE back")
    if seen != (wanted if isinstance(wanted, str) else [(wanted,)]):
        wrong.append(f"{case}: {location} where {condition} gave {seen}, and not {wanted}")


with tempfile.TemporaryDirectory() as folder, rig.Cluster("--load-folder", folder, hosts=3, segments_per_host=1) as cluster:
    db, out = cluster.connect(), Path(folder, "out")
    db.execute("CREATE TABLE source AS SELECT id, id % 2 AS year, id % 3 AS month FROM generate_series(1, 60) id")
    db.execute(EXPORT)
    Path(folder, "all").symlink_to(out)
    Path(folder, "some").mkdir()
    Path(folder, "some/year=1").symlink_to(out / "year=1")
    whole = {"out": 60, "all": 60, "out/year=1": 30, "some": 30, "out/*/month=2": 20, "o*/year=1/*/*.csv": 30}
    for location, rows in whole.items():
        expect("whole", location, rows)

    [lost] = out.glob("year=1/month=2/*")
    for case, lose in ("a lost file", lost.unlink), ("a lost folder", lost.parent.rmdir):
        lose()
        for location in whole:
            expect(case, location, "55000")
        expect(case, "out", "55000", "year = 1 AND month = 2")
        expect(case, "out", 30, "year = 0")
        expect(case, "out/year=0", 30)
        expect(case, "out/*/month=1", 20)

    [manifest] = out.glob("_manifest-*")
    listed = manifest.read_text()
    manifest.unlink()
    expect("no manifest", "out", "55000")
    expect("no manifest", "out/year=0/month=0", "55000")
    expect("a file that is named in full", str(next(out.glob("year=0/month=0/*"))), 10)
    manifest.touch()
    expect("an empty manifest", "out", 50)

    manifest.write_text(listed)
    for year in out.glob("year=*"):
        shutil.rmtree(year)
    db.execute(EXPORT)
    expect("a folder that is used again", "out", 30, "year = 1")

    # Release 0.5 wrote these names, and no manifest.
    for file in list(out.glob("*/*/*")):
        file.rename(file.with_name(file.name.replace(".p2.", ".")))
    [manifest] = out.glob("_manifest-*")
    manifest.unlink()
    for location, rows in whole.items():
        expect("an export of release 0.5", location, rows)
rig.verdict(bool(wrong), "\n".join(wrong) or "each reader got all of its rows or an error")
