"""A report sets `billing.tenant` for each row, or in a WITH query, and calls a function that reads that setting. The function
goes by the value from before the statement, so every tenant gets the same total, and a policy shows the previous tenant's rows.
A function without arguments misses a change of the time zone in the same way.

Promise: a change of a setting is seen by the rest of its statement, or the statement fails with 0A000.
Cause: `result_of` (sql/src/routine/interpreted.rs) has a call with constant arguments made before the statement, and waits only
for a change of the time zone, DateStyle or search path. `order_reads`, which refuses a plain `current_setting` here, sees no function's.
Control: with the `set_config` in a statement of its own, the function and the policy go by it.
"""

import rig

SETUP = """
CREATE TABLE tenant (id int);
INSERT INTO tenant VALUES (1), (2);
CREATE TABLE sale (tenant int, amount int);
INSERT INTO sale VALUES (1, 10), (2, 200);
CREATE FUNCTION this_tenant() RETURNS int LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN current_setting('billing.tenant'); END $$;
CREATE FUNCTION total() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT sum(amount) FROM sale WHERE tenant = this_tenant()); END $$;
CREATE FUNCTION become(id int) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN set_config('billing.tenant', id::text, false); END $$;
CREATE FUNCTION utc_offset() RETURNS int LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN extract(timezone_hour FROM now()); END $$;
CREATE FUNCTION day_of(moment timestamptz) RETURNS text LANGUAGE plpgsql AS $$
DECLARE day date; BEGIN EXECUTE 'SELECT $1::date' INTO day USING moment; RETURN day; END $$;
CREATE ROLE clerk;
GRANT SELECT ON tenant, sale TO clerk;
ALTER TABLE sale ENABLE ROW LEVEL SECURITY;
CREATE POLICY own ON sale USING (tenant = this_tenant());
SET ROLE clerk
"""
CHANGE = "SELECT set_config('billing.tenant', '2', false) AS id"
# Each begins as tenant 1, and has PostgreSQL's rows.
REPORTS = {
    "SELECT set_config('billing.tenant', id::text, false), total() FROM tenant ORDER BY id": [("1", 10), ("2", 200)],
    "SELECT become(id), total() FROM tenant ORDER BY id": [("1", 10), ("2", 200)],
    f"WITH chosen AS ({CHANGE}) SELECT total() FROM chosen": [(200,)],
    f"WITH chosen AS ({CHANGE}) SELECT (SELECT sum(amount) FROM sale WHERE chosen.id IS NOT NULL) FROM chosen": [(200,)],
    "SELECT current_setting('billing.tenant') FROM become(2), tenant WHERE id = 1": [("2",)],
    "WITH zone AS (SELECT set_config('timezone', 'Asia/Tokyo', true)) SELECT utc_offset() FROM zone": [(9,)],
    "SELECT day_of('2024-01-31 20:00+00') FROM (SELECT set_config('timezone', 'Asia/Tokyo', true)) zone": [("2024-02-01",)],
}

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute(SETUP)
    db.execute(CHANGE)
    if (got := rig.attempt(db, "SELECT total(), sum(amount) FROM sale")) != [(200, 200)]:
        rig.undecided(f"the control gave {got}")
    wrong = []
    for report, expected in REPORTS.items():
        db.execute("SET billing.tenant = '1'")
        if (got := rig.attempt(db, report)) not in (expected, "0A000"):
            wrong.append(f"{report}: {got}, not {expected}")
rig.verdict(wrong, "\n".join(wrong) or "each report went by the new setting, or was refused")
