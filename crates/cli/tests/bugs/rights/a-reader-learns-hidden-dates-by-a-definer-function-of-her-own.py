"""A barrier view, or a SECURITY DEFINER function, hides a row of an external table. Its reader wraps it in a SECURITY DEFINER function of her own that
sets DateStyle. That fails if the row's date is after the 12th, and so she learns that it is.

Promise: docs/security.md: such a date gives her 42501.
Cause: `has_own_date_order` in crates/session/src/session/environment.rs trusted the setting of any such function, whoever owned it.
Control: the same function reads a day-first file once it belongs to a role that may read the table.
"""

import tempfile
from pathlib import Path

import rig

HIDDEN = {"early": "12/05/1980", "late": "12/25/1980"}
WRAPPER = """CREATE FUNCTION day_first(source text) RETURNS text LANGUAGE plpgsql SECURITY DEFINER SET DateStyle = DMY AS $$
DECLARE latest text; BEGIN EXECUTE 'SELECT max(born) FROM ' || source INTO latest; RETURN latest; END $$"""

with tempfile.TemporaryDirectory() as folder, rig.Cluster("--load-folder", folder, hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("CREATE ROLE clerk LOGIN; GRANT CREATE ON SCHEMA public TO clerk; CREATE ROLE keeper")
    for name, born in HIDDEN.items():
        Path(folder, name).write_text(f"1,1970-01-02\n2,{born}\n")
        db.execute(f"CREATE EXTERNAL TABLE {name} (id int, born date) LOCATION ('{name}') FORMAT 'csv'; GRANT SELECT ON {name} TO keeper")
        db.execute(f"CREATE FUNCTION {name}() RETURNS SETOF {name} LANGUAGE sql STABLE SECURITY DEFINER AS 'SELECT * FROM {name} WHERE id = 1'")
        db.execute(f"CREATE VIEW {name}_shown WITH (security_barrier) AS SELECT * FROM {name} WHERE id = 1; GRANT SELECT ON {name}_shown TO clerk")
    clerk = cluster.connect(user="clerk")
    clerk.execute(WRAPPER)
    seen = {source: rig.attempt(clerk, f"SELECT day_first('{source}')") for name in HIDDEN for source in (f"{name}_shown", f"{name}()")}
    db.execute("ALTER FUNCTION day_first OWNER TO keeper")
    if (control := rig.attempt(clerk, "SELECT day_first('early')")) != [("1980-05-12",)]:
        rig.undecided(f"the control gave {control}")
    rig.verdict(any(outcome != "42501" for outcome in seen.values()), f"the clerk saw {seen}")
