"""A materialized view of `name COLLATE "und-x-icu"` is accepted, but its column then compares bytes. So ranges, `min`, ORDER BY and `lower` silently answer otherwise than PostgreSQL's. The same goes for "C.utf8".

Promise: nothing that could change an answer is accepted and ignored. docs/compatibility.md says that a table's column with such a collation is refused with 0A000.
Cause: only CREATE TABLE AS, in crates/sql/src/define/table.rs, calls `check_may_store_collation`.
Control: a plain view of the same query gives PostgreSQL's answer.
"""

import rig

EXPECTED = [("århus",), ("bergen",)]

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("CREATE TABLE depot (name text); INSERT INTO depot VALUES ('Zug'), ('Århus'), ('bergen')")
    answers = []
    for kind, name in [("VIEW", "plain"), ("MATERIALIZED VIEW", "kept")]:
        made = rig.attempt(db, f'CREATE {kind} {name} AS SELECT name COLLATE "und-x-icu" AS name FROM depot')
        answers.append(made if made == "0A000" else rig.attempt(db, f"SELECT lower(name) FROM {name} WHERE name < 'M' ORDER BY name"))
    if answers[0] != EXPECTED:
        rig.undecided(f"the control gives {answers[0]}")
    rig.verdict(answers[1] not in (EXPECTED, "0A000"), f"the depots before M are {answers[1]}; PostgreSQL has {EXPECTED}")
