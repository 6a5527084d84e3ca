"""A default calls a function with a random OFFSET. All rows of a statement get one value, if that function is SECURITY DEFINER,
if the INSERT also calls one that writes, or if over 100 rows of VALUES say DEFAULT.

Promise: a volatile call gives one fresh value for each row. docs/functions.md lets a call for each row that needs a session give 0A000.
Cause: the session made the call once beforehand.
Control: the same function with its caller's rights, and the column left out.
"""

import rig

SETUP = """
    CREATE TABLE courier AS SELECT generate_series(1, 1000) AS id; CREATE TABLE log (id int);
    CREATE FUNCTION any_courier() RETURNS int LANGUAGE sql AS 'SELECT id FROM courier ORDER BY id OFFSET floor(random() * 1000) LIMIT 1';
    CREATE FUNCTION logged() RETURNS SETOF int LANGUAGE plpgsql AS $$
    BEGIN INSERT INTO log VALUES (1); RETURN QUERY SELECT generate_series(1, 20); END $$;
    CREATE TABLE parcel (id int, drawn int DEFAULT any_courier())"""


def values(count):
    return "INSERT INTO parcel VALUES (0, -1), " + ", ".join(f"({n}, DEFAULT)" for n in range(1, count + 1))


def outcome(sql):
    """The number of rows that took the default, if they did not all get the same."""
    with db.transaction(force_rollback=True):
        rows = rig.attempt(db, f"{sql} RETURNING id, drawn")
    if isinstance(rows, str):
        return rows
    drawn = [courier for id, courier in rows if (id, courier) != (0, -1)]
    return len(drawn) if None not in drawn and (len(drawn) == 1 or len(set(drawn)) > 1) else f"only {set(drawn)}"


with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute(SETUP)
    db.execute("INSERT INTO parcel SELECT generate_series(1, 20)")
    if (control := outcome("UPDATE parcel SET drawn = DEFAULT")) != 20:
        rig.undecided(f"the control gave {control}")
    seen = [(outcome(values(150)), [150]), (outcome("INSERT INTO parcel SELECT * FROM logged()"), [20, "0A000"])]
    db.execute("ALTER FUNCTION any_courier() SECURITY DEFINER")
    seen += [
        (outcome("UPDATE parcel SET drawn = DEFAULT"), [20, "0A000"]),
        (outcome("UPDATE parcel SET drawn = DEFAULT WHERE id = 7"), [1]),
        (outcome("INSERT INTO parcel (id) VALUES (1)"), [1]),
        (outcome("INSERT INTO parcel SELECT id FROM courier WHERE id = 7"), [1]),
        (outcome(values(1)), [1]),
        (outcome(values(10)), [10]),
        (outcome(values(150)), [150, "0A000"]),
    ]
    db.execute("""CREATE FUNCTION checked(id int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'SELECT'; RETURN id; END $$;
        ALTER TABLE parcel ALTER drawn SET DEFAULT checked(any_courier())""")
    seen += [(outcome(values(10)), [10]), (outcome("UPDATE parcel SET drawn = DEFAULT WHERE id = 7"), [1])]
    seen.append((outcome("UPDATE parcel SET drawn = DEFAULT"), [20, "0A000"]))
    rig.verdict(any(got not in allowed for got, allowed in seen), f"what each statement gave, and may give: {seen}")
