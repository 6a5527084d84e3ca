"""One untyped parameter that is stored in a timestamp, and also used as a date, is stored as midnight.

Promise: a result equals PostgreSQL's, which refuses each of these statements with 42P08. To store the time would do no harm either.
Cause: `type_assigned_parameters` (sql/src/parameters.rs) sees only the first row of VALUES and single assignments. It misses later rows,
`SET (a, b) = (...)` and the select list of an INSERT, where the first coercion wins.
Control: the parameter is declared as a timestamp.
"""

import rig

STATEMENTS = [
    "INSERT INTO stop SELECT 2, $1, $1 RETURNING at::text",
    "INSERT INTO stop (id, at) SELECT 3, $1 FROM stop WHERE id = 1 AND day <= $1 RETURNING at::text",
    "INSERT INTO stop VALUES (4, NULL, '2024-01-31 18:30'), (5, $1, $1) RETURNING at::text",
    "UPDATE stop SET (day, at) = ($1, $1) WHERE id = 1 RETURNING at::text",
]
MOMENT = "2024-01-31 18:30:00"


def loses_the_time(db, types, statement):
    db.execute("DEALLOCATE ALL")
    if rig.attempt(db, f"PREPARE stamp {types} AS {statement}") == "42P08":
        return False
    return set(db.execute(f"EXECUTE stamp ('{MOMENT}')")) != {(MOMENT,)}


with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("CREATE TABLE stop (id int, day date, at timestamp); INSERT INTO stop VALUES (1, '2024-01-01')")
    if any(loses_the_time(db, "(timestamp)", statement) for statement in STATEMENTS):
        rig.undecided("the control fails")
    wrong = [statement for statement in STATEMENTS if loses_the_time(db, "", statement)]
    rig.verdict(wrong, f"these stored another time: {wrong}")
