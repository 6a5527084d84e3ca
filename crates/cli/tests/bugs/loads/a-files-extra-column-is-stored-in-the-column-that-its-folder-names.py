"""Under `depot=7/`, a CSV file that has gained a column, or a comma at the end of each line, loads with that column's value or NULL as its depot.

Its header plainly has no depot. Outside such a folder, the extra field is an error.

Promise: folder values arrive exactly or fail, and a file as people save it gives the clean result or an error that names the cause.
Cause: `lacks_folders_columns` (copy/src/header.rs) goes by the header's width. It does not notice a header that names all the other columns, and not the folder's.
Control: the file without the extra field.
"""

import tempfile
from pathlib import Path

import rig

FILES = {"clean": "id,kg\n1,5\n", "new_column": "id,kg,pallets\n1,5,2\n", "last_comma": "id,kg,\n1,5,\n"}

with tempfile.TemporaryDirectory() as folder, rig.Cluster("--load-folder", folder, hosts=3, segments_per_host=1) as cluster:
    db, depots = cluster.connect(), {}
    for table, text in FILES.items():
        Path(folder, table, "depot=7").mkdir(parents=True)
        Path(folder, table, "depot=7/scans.csv").write_text(text)
        db.execute(f"CREATE TABLE {table} (id int, kg int, depot int)")
        rig.attempt(db, f"COPY {table} FROM '{table}' (FORMAT csv, HEADER)")
        depots[table] = [depot for (depot,) in db.execute(f"SELECT depot FROM {table}")]
    if depots["clean"] != [7]:
        rig.undecided("the control fails")
    rig.verdict(any(stored not in ([7], []) for stored in depots.values()), f"depots stored: {depots}")
