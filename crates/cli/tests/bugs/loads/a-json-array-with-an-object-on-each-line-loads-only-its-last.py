"""Under a reject limit, a JSON array that has an object on each line loads only its last object, and FILE_LOG logs the file.

Promise: docs/loading.md: "no file is doubled or missed", and JSON lines begin with one whole object.
Cause: each line with a comma counted as one bad row (`Parser::sift`).
Control: single bad lines among good ones are left out, though they have a comma or a bracket.
"""

import tempfile
from pathlib import Path

import rig

A, B, C = (f'{{"id": {number}}}' for number in range(3))
LONG = f'{{"id": 0, "note": "{"x" * 600_000}"}}'
ARRAYS = [
    f"[\n  {A},\n  {B},\n  {C}\n]\n",
    f"[\r\n{A},\r\n{B}\r\n]",
    f"[{A},\n{B}\n]\n",
    f"[\n{A}\n,{B}\n]\n",
    f'{{"rows": [\n{A},\n{B}\n]}}\n',
    f"{A},\n{B},\n{C}\n",
    f"[{A}\n,\n{B}\n,\n{C}]",
    f"\n\ufeff \n[{A},\n{B}\n]\n",
    f"[null,\n{A},\n{B}\n]\n",
    "\n" * 600_000 + f"[\n{A}\n]\n",
    f"[WARN] late\n{A}\n",
    f"[\n{LONG},\n{LONG}\n]\n",
]
STRAYS = f'\n{A}\n[1, 2]\n{A},\n[WARN] late\n[INFO] begun\n{B}\n{{"id": 7, "stops": [{A},\n{C}\n'

with tempfile.TemporaryDirectory() as folder, rig.Cluster("--load-folder", folder, hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("CREATE TABLE scan (id int)")

    def load(name, text):
        Path(folder, name).write_text(text)
        return rig.attempt(db, f"COPY scan FROM '{name}' (FORMAT json, FILE_LOG scan_files) SEGMENT REJECT LIMIT 100")

    if (control := load("strays", STRAYS)) != "COPY 3":
        rig.undecided(f"the control gave {control}")
    outcomes = [load(f"array{number}", text) for number, text in enumerate(ARRAYS)]
    rig.verdict(set(outcomes) != {"22P04"}, f"the arrays gave {outcomes}")
