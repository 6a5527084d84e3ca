"""One snapshot of a view gives other rows after ADD VALUE, if the view calls a PL/pgSQL function with constant arguments.

Promise: one moment has one answer, for ever or until it is refused.
Likely cause: such a call is computed beforehand, by the statement's labels, and so never meets `read_enums_of_moment`.
Control: the same function, called with a column.
"""

import rig

VIEWS = {"control": "SELECT label(code) FROM scan", "constant": "SELECT label('lost')", "in_from": "SELECT * FROM label('lost')", "ranged": "SELECT labels()"}

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("""CREATE TYPE stage AS ENUM ('open'); CREATE TABLE scan AS SELECT 'lost' AS code;
        CREATE FUNCTION label(code text) RETURNS text LANGUAGE plpgsql STABLE AS $$BEGIN RETURN code::stage; EXCEPTION WHEN others THEN RETURN 'bad'; END$$;
        CREATE FUNCTION labels() RETURNS text LANGUAGE plpgsql STABLE AS $$BEGIN RETURN enum_range(NULL::stage); END$$""")
    for name, query in VIEWS.items():
        db.execute(f"CREATE VIEW {name} AS {query}")
    then = {name: rig.attempt(db, f"TABLE {name}") for name in VIEWS}
    db.execute("SELECT ledgerline.keep_snapshot('december')")
    db.execute("ALTER TYPE stage ADD VALUE 'lost'")
    now = {name: rig.attempt(db, f"SELECT * FROM {name} FOR SYSTEM_TIME AS OF 'december'") for name in VIEWS}
    if now["control"] != then["control"]:
        rig.undecided(f"the control gave {now['control']}")
    wrong = {name: (then[name], got) for name, got in now.items() if got not in (then[name], "0A000")}
    rig.verdict(wrong, f"then and now: {wrong}")
