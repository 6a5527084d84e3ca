"""Once a host has been added, a session can never again read its temporary external table with LOG ERRORS, nor COPY with LOG ERRORS into its
temporary staging table. Each try gives 42809, 'table "..._errors" is not a log of rejected rows'.

Promise: P16: a cluster grows in service; docs/growth.md: "Hosts can be added and retired while the cluster reads, loads and updates".
Cause: as_reject_log in crates/sql wants a temporary log to lie on all the segments, but Table::proper_segments leaves it where it was made.
Control: the same statements before the host is added, and on lasting tables afterwards.
"""

import tempfile
from pathlib import Path

import rig

REJECTS = "LOG ERRORS SEGMENT REJECT LIMIT 5"

with tempfile.TemporaryDirectory() as folder, rig.Cluster("--load-folder", folder, hosts=3, segments_per_host=1) as cluster:
    Path(folder, "feed").write_text("1\nten\n2\n")
    db = cluster.connect()
    for name, kind in {"lasting": "", "passing": "TEMP"}.items():
        db.execute(f"CREATE EXTERNAL {kind} TABLE {name}_feed (id int) LOCATION ('feed') FORMAT 'csv' {REJECTS}")
        db.execute(f"CREATE {kind} TABLE {name} (id int)")

    def outcomes(name):
        return [rig.attempt(db, sql) for sql in (f"SELECT count(*) FROM {name}_feed", f"COPY {name} FROM 'feed' {REJECTS}")]

    before = [outcomes("lasting"), outcomes("passing")]
    cluster.command("up", "--detach", "--hosts", "4").check_returncode()
    cluster.command("rebalance").check_returncode()
    right = [[(2,)], "COPY 2"]
    if (controls := [*before, outcomes("lasting")]) != [right] * 3:
        rig.undecided(f"the controls gave {controls}")
    after = outcomes("passing")
    rig.verdict(after != right, f"after growth, the read and the COPY gave {after}")
