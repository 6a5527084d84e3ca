"""In PL/pgSQL, the field of a record, a `%ROWTYPE` and a `%TYPE` variable lose the collation of the column that they come from. So `r.name < 'M'` and `lower(r.name)` silently go by bytes.

Promise: routines act as in PostgreSQL, where each of the three functions gives `true århus`. A refusal with 0A000 would do too.
Cause: `Binder::variable` in crates/sql/src/collation.rs gives every field `Collation::Default`, and every other variable the collation of the call.
Control: the same expression gives PostgreSQL's answer on the view's column.
"""

import rig

EXPECTED = [("true århus",)]
ANSWER = "({0} < 'M') || ' ' || lower({0})"
BODIES = {
    "of_record": f"DECLARE r record; BEGIN FOR r IN SELECT * FROM depot LOOP RETURN {ANSWER.format('r.name')}; END LOOP; END",
    "of_rowtype": f"DECLARE r depot%ROWTYPE; BEGIN SELECT * INTO r FROM depot; RETURN {ANSWER.format('r.name')}; END",
    "of_type": f"DECLARE n depot.name%TYPE := 'Århus'; BEGIN RETURN {ANSWER.format('n')}; END",
}

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("""CREATE VIEW depot AS SELECT 'Århus' COLLATE "und-x-icu" AS name""")
    if rig.attempt(db, f"SELECT {ANSWER.format('name')} FROM depot") != EXPECTED:
        rig.undecided("the control fails")
    answers = {}
    for name, body in BODIES.items():
        made = rig.attempt(db, f"CREATE FUNCTION {name}() RETURNS text LANGUAGE plpgsql AS $${body}$$")
        answers[name] = made if made == "0A000" else rig.attempt(db, f"SELECT {name}()")
    rig.verdict(any(answer not in (EXPECTED, "0A000") for answer in answers.values()), f"{answers}; PostgreSQL has {EXPECTED}")
