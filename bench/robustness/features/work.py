"""The tables, and what each kind of writer does to them.

Every transaction has a number, which it puts in `feature_marks`, and *effects*: what it adds to each figure of `EVERYTHING`.
A figure that counts what must never be there, such as a key that is held twice, is in no transaction's effects.
"""

import time
from typing import TYPE_CHECKING

from promises.clients import now

from . import row_locks, volatile

if TYPE_CHECKING:
    from .clients import Write

MARK_LINES = 32
SOURCE_ROWS = 20_000
# Keys that racing writers take at once, out of twice as many.
CLAIM = 8
# The keys of its own that a driver's batch has.
BATCH = 100
# Each coordinator rearranges one stretch of `feature_parts`. Loads go to the first half of every stretch.
STRETCHES, STRETCH = range(3), 1000
# Each second has this many rows of `feature_parents` to race for. The first of them is never deleted.
PARENTS_PER_SECOND = 6
PARENTS = 10_000 * PARENTS_PER_SECOND
DUPLICATE, DEADLOCK, NO_PARENT, SERIALIZATION_FAILURE = "23505", "40P01", "23503", "40001"

PARTITIONS = ", ".join(f"PARTITION whole{it} START ({it * STRETCH}) END ({it * STRETCH + STRETCH // 2})" for it in STRETCHES)
SCHEMA = f"""
    CREATE TABLE feature_marks (number int, line int) DISTRIBUTED BY (line);
    CREATE TABLE feature_source AS SELECT n FROM generate_series(1, {SOURCE_ROWS}) n DISTRIBUTED BY (n);
    CREATE TABLE feature_keys (id bigint PRIMARY KEY, amount int);
    CREATE TABLE feature_codes (id bigint PRIMARY KEY, amount int) DISTRIBUTED BY (amount);
    CREATE TABLE feature_parents (id int PRIMARY KEY);
    INSERT INTO feature_parents SELECT generate_series(0, {PARENTS - 1});
    CREATE TABLE feature_children (parent int REFERENCES feature_parents ON DELETE CASCADE, amount int) DISTRIBUTED BY (amount);
    CREATE TABLE feature_counters (id bigint PRIMARY KEY, amount bigint);
    CREATE TABLE feature_batches (id bigint PRIMARY KEY, amount bigint);
    CREATE SEQUENCE feature_sequence;
    CREATE TABLE feature_tickets (id bigint DEFAULT nextval('feature_sequence'), amount int, line int) DISTRIBUTED BY (line);
    {volatile.SCHEMA};
    {row_locks.SCHEMA};
    CREATE TABLE feature_parts (id bigint, place int, amount int, PRIMARY KEY (id, place)) DISTRIBUTED BY (id) PARTITION BY RANGE (place) ({PARTITIONS});
    CREATE TABLE feature_altered AS SELECT n AS id, 0 AS amount FROM feature_source DISTRIBUTED BY (id);
    CREATE TABLE feature_called (id int, amount int) DISTRIBUTED BY (id);
    CREATE TABLE feature_viewed (id int, amount int) DISTRIBUTED BY (id);
    CREATE MATERIALIZED VIEW feature_view AS SELECT id, sum(amount) AS amount FROM feature_viewed GROUP BY id;
    CREATE TABLE feature_turns (turn int, amount int) DISTRIBUTED BY (amount);
    CREATE RESOURCE GROUP feature_group WITH (CONCURRENCY=1);
    CREATE RESOURCE GROUP feature_altered WITH (CONCURRENCY=0);
    CREATE TABLE feature_raises (amount int, did_agree bool) DISTRIBUTED BY (amount);
    CREATE ROLE feature_member RESOURCE GROUP feature_group IN ROLE pg_read_all_data, pg_write_all_data;
    CREATE PROCEDURE feature_steps(numbers int[]) LANGUAGE plpgsql AS $$
    DECLARE step int;
    BEGIN
        FOREACH step IN ARRAY numbers LOOP
            INSERT INTO feature_called SELECT n, -1 FROM feature_source WHERE n <= 50;
            ROLLBACK;
            INSERT INTO feature_marks SELECT step, generate_series(1, {MARK_LINES});
            BEGIN
                INSERT INTO feature_called SELECT n, -2 FROM feature_source WHERE n <= 50;
                INSERT INTO feature_called SELECT n, 1 / (n - 7) FROM feature_source WHERE n <= 50;
            EXCEPTION WHEN division_by_zero THEN
                BEGIN
                    INSERT INTO feature_called SELECT n, step FROM feature_source WHERE n <= 50;
                EXCEPTION WHEN OTHERS THEN
                    INSERT INTO feature_called VALUES (0, -3);
                END;
            END;
            COMMIT;
        END LOOP;
    END $$"""

CONCURRENCY = "concurrency::int FROM gp_resgroup_config WHERE groupname = 'feature_altered'"
FIGURES = {
    "keys": "sum(amount) FROM feature_keys",
    "keys held twice": "count(*) - count(DISTINCT id + 1) FROM feature_keys",
    "codes": "sum(amount) FROM feature_codes",
    "codes held twice": "count(*) - count(DISTINCT id + 1) FROM feature_codes",
    "lasting children": f"sum(amount) FROM feature_children WHERE parent % {PARENTS_PER_SECOND} = 0",
    "orphans": "count(*) FROM feature_children WHERE parent + 1 NOT IN (SELECT id + 1 FROM feature_parents)",
    "counters": "sum(amount) FROM feature_counters",
    "counters held twice": "count(*) - count(DISTINCT id + 1) FROM feature_counters",
    "batches": "sum(amount) FROM feature_batches",
    "batches held twice": "count(*) - count(DISTINCT id + 1) FROM feature_batches",
    "tickets": "sum(amount) FROM feature_tickets",
    "tickets given twice": "count(*) - count(DISTINCT id) FROM feature_tickets",
    "parts": "sum(amount) FROM feature_parts",
    "partitions": "count(*) FROM pg_inherits WHERE inhparent = 'feature_parts'::regclass",
    "altered": "sum(amount) FROM feature_altered",
    "altered rows": "count(*) FROM feature_altered",
    "called": "sum(amount) FROM feature_called",
    "undone, yet there": "count(*) FROM feature_called WHERE amount <= 0",
    "view": "sum(amount) FROM feature_view",
    "raises": "sum(amount) FROM feature_raises",
    "raises that the group lacks": "count(*) FROM feature_raises WHERE NOT did_agree",
    "turns": "sum(amount) FROM feature_turns",
    "turns taken twice": "count(*) - count(DISTINCT turn) FROM feature_turns",
    "turns miscounted": """sum((SELECT count(*) FROM feature_turns e WHERE e.turn <= t.turn)) - count(*) * (count(*) + 1) / 2
        FROM (SELECT DISTINCT turn FROM feature_turns) t""",
    **volatile.FIGURES,
    **row_locks.FIGURES,
}
# Marks come as runs of numbers that have equally many lines.
EVERYTHING = """
    SELECT 'marks', lines, min(number), max(number) FROM (
        SELECT *, number - row_number() OVER (PARTITION BY lines ORDER BY number) AS run FROM (
            SELECT number, count(*) AS lines FROM feature_marks GROUP BY number) m) r
        GROUP BY lines, run""" + "".join(f" UNION ALL SELECT '{name}', coalesce((SELECT {sql}), 0)::bigint, 0, 0" for name, sql in FIGURES.items())


def contested_keys(write):
    """The same few for everybody, and new ones each second."""
    first = int(now()) * 2 * CLAIM + write.random.randrange(CLAIM)
    return range(first, first + CLAIM)


def values(ids, *rest):
    return "VALUES " + ", ".join(str((each, *rest)) for each in ids)


def claim(write, figure):
    ids, how = contested_keys(write), write.choose("INSERT", "COPY", "DO NOTHING")
    write.line |= {"keys": [ids[0], ids[-1]], "may_get": [DUPLICATE] * (how != "DO NOTHING")}
    with write.transaction(write.random.choice(["READ COMMITTED", "REPEATABLE READ"])):
        if how == "COPY":
            stored = write.copy(f"feature_{figure}", [(each, write.number) for each in ids])
        else:
            stored = write.run(f"INSERT INTO feature_{figure} {values(ids, write.number)}" + " ON CONFLICT DO NOTHING" * (how == "DO NOTHING")).rowcount
        write.effects[figure] = stored * write.number
        time.sleep(write.random.uniform(0, 0.5))


def claim_keys(write):
    claim(write, "keys")


def claim_codes(write):
    """The key is not the distribution key, so racing writers store equal values on different segments."""
    claim(write, "codes")


def contested_parents(write):
    """Returns a parent that is never deleted, and one that may be deleted during this second."""
    lasting = int(now()) * PARENTS_PER_SECOND % PARENTS
    return lasting, lasting + write.random.randrange(1, PARENTS_PER_SECOND)


def race(write, sql):
    """A statement without BEGIN takes the foreign key's lock before its check. A block takes it at COMMIT."""
    how = write.choose("no BEGIN", "READ COMMITTED", "REPEATABLE READ")
    if how == "no BEGIN":
        write.conclude(f"WITH mark AS ({write.mark}) {sql}")
    else:
        with write.transaction(how):
            write.run(sql)
            time.sleep(write.random.uniform(0, 0.3))


def add_children(write):
    lasting, contested = contested_parents(write)
    write.line |= {"refers_to": contested, "may_get": [NO_PARENT]}
    write.effects["lasting children"] = write.number
    race(write, f"INSERT INTO feature_children {values([lasting, contested], write.number)}")


def delete_parent(write):
    _, contested = contested_parents(write)
    write.line["deletes"] = contested
    race(write, f"DELETE FROM feature_parents WHERE id = {contested}")


def upsert(write):
    rows = values(contested_keys(write), write.number)
    write.effects["counters"] = CLAIM * write.number
    if write.choose("MERGE", "ON CONFLICT") == "ON CONFLICT":
        write.commit(f"INSERT INTO feature_counters AS c {rows} ON CONFLICT (id) DO UPDATE SET amount = c.amount + excluded.amount")
    else:
        write.commit(f"""MERGE INTO feature_counters c USING ({rows}) s(id, amount) ON c.id = s.id
            WHEN MATCHED THEN UPDATE SET amount = c.amount + s.amount WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.amount)""")


def send_batch(write: "Write") -> None:
    """The effect is what the statements' counts say. Except in a plain INSERT, one key comes twice, and others are contested."""
    insert = "INSERT INTO feature_batches AS b (amount, id) VALUES (%s, %s::bigint)"
    update = "UPDATE feature_batches SET amount = amount + %s WHERE id = %s::bigint"
    merge = """MERGE INTO feature_batches b USING (VALUES (%s, %s::bigint)) s(amount, id) ON b.id = s.id
        WHEN MATCHED THEN UPDATE SET amount = b.amount + s.amount"""
    actions = {"DO NOTHING": "DO NOTHING", "DO UPDATE": "(id) DO UPDATE SET amount = b.amount + excluded.amount"}
    how = write.choose("plain", *actions)
    own = [(write.number, -write.number * BATCH - n) for n in range(1, BATCH + 1)]
    rows = [*own, *((write.number, each) for each in contested_keys(write)), own[0]]
    with write.transaction():
        if how in actions:
            count = write.run_many(f"{insert} ON CONFLICT {actions[how]}", rows)
        else:
            change = write.random.choice([update, merge])
            contested = rows[len(own) : -1]
            variants = [[(insert, own)], [(insert, own), (change, rows)], [(change, contested * 2)]]
            count = sum(write.run_many(*batch) for batch in write.random.choice(variants))
        write.effects["batches"] = count * write.number


def draw_tickets(write):
    how, draw = write.choose("one", "many", "stored"), lambda sql: write.line.update(drawn=[value for [value] in write.run(sql)])
    with write.transaction():
        if how == "stored":
            write.effects["tickets"] = 40 * write.number
            draw(f"INSERT INTO feature_tickets (amount, line) SELECT {write.number}, n FROM feature_source WHERE n <= 40 RETURNING id")
        else:
            draw("SELECT nextval('feature_sequence')" + " FROM feature_source WHERE n <= 200" * (how == "many"))


def load_partitions(write):
    write.line["may_get"] = [DEADLOCK]
    rows = [(write.number * 100 + n, n % len(STRETCHES) * STRETCH + write.random.randrange(STRETCH // 2), write.number) for n in range(60)]
    write.effects["parts"] = len(rows) * write.number
    if write.choose("INSERT", "COPY") == "INSERT":
        write.commit(f"INSERT INTO feature_parts VALUES {', '.join(map(str, rows))}")
    else:
        with write.transaction():
            write.copy("feature_parts", rows)
            time.sleep(write.random.uniform(0, 0.2))


def rearrange_partitions(write):
    """Rows that leave the table are counted once they have left, so a load that still reaches them shows as lost."""
    own, staging, write.line["may_get"] = write.coordinator, f"feature_staging_{write.number}", [DEADLOCK]
    first, middle, half, end = (own * STRETCH + STRETCH * quarters // 4 for quarters in (0, 1, 2, 4))
    name = lambda partition: f"feature_parts_1_prt_{partition}{own}"
    exists = lambda partition: write.value(f"SELECT count(*) FROM pg_class WHERE relname = '{name(partition)}'")
    alter = lambda action: write.run(f"ALTER TABLE feature_parts {action}")
    total = lambda table: int(write.value(f"SELECT coalesce(sum(amount), 0) FROM {table}"))
    fill = lambda table, place: write.run(f"INSERT INTO {table} SELECT -n, {place}, {write.number} FROM feature_source WHERE n <= 100")
    with write.transaction():
        # Its own last transaction may be in doubt still.
        write.run(f"SELECT pg_advisory_xact_lock(100 + {own})")
        how = write.choose("EXCHANGE", "SPLIT" if exists("whole") else "ATTACH", "DROP" if exists("spare") else "ADD")
        if how in ("EXCHANGE", "ATTACH"):
            write.run(f"CREATE TABLE {staging} (LIKE feature_parts)")
        if how == "EXCHANGE":
            fill(staging, first)
            alter(f"EXCHANGE PARTITION FOR ({first}) WITH TABLE {staging}")
            write.effects["parts"] = 100 * write.number - total(staging)
            write.run(f"DROP TABLE {staging}")
        elif how == "SPLIT":
            alter(f"SPLIT PARTITION whole{own} AT ({middle}) INTO (PARTITION low{own}, PARTITION high{own})")
            write.effects["partitions"] = 1
        elif how == "ATTACH":
            for partition in map(name, ["low", "high"]):
                alter(f"DETACH PARTITION {partition}")
                write.run(f"INSERT INTO {staging} SELECT * FROM {partition}; DROP TABLE {partition}")
            write.run(f"ALTER TABLE {staging} RENAME TO {name('whole')}")
            alter(f"ATTACH PARTITION {name('whole')} FOR VALUES FROM ({first}) TO ({half})")
            write.effects["partitions"] = -1
        elif how == "ADD":
            alter(f"ADD PARTITION spare{own} START ({half}) END ({end})")
            fill(name("spare"), half)
            write.effects.update(parts=100 * write.number, partitions=1)
        else:
            write.effects.update(parts=-total(name("spare")), partitions=-1)
            alter(f"DROP PARTITION spare{own}")


def load_altered(write):
    how = write.choose("INSERT", "COPY", "UPDATE")
    write.effects.update({"altered": 50 * write.number, "altered rows": 50 * (how != "UPDATE")})
    if how == "INSERT":
        write.commit(f"INSERT INTO feature_altered (id, amount) SELECT -n, {write.number} FROM feature_source WHERE n <= 50")
    elif how == "UPDATE":
        write.commit(f"UPDATE feature_altered SET amount = amount + {write.number} WHERE id > 0 AND id % {SOURCE_ROWS // 50} = {write.number % 400}")
    else:
        with write.transaction():
            write.copy("feature_altered (id, amount)", [(-n, write.number) for n in range(50)])
            time.sleep(write.random.uniform(0, 0.5))


def alter_online(write):
    actions = {
        "TYPE": f"ALTER amount TYPE {write.random.choice(['int', 'bigint', 'numeric(12,2)'])}",
        "SET DISTRIBUTED": f"SET DISTRIBUTED {write.random.choice(['BY (id)', 'BY (amount)', 'RANDOMLY'])}",
        "REORGANIZE": "SET WITH (REORGANIZE = true)",
        "volatile default": "DROP COLUMN IF EXISTS noise, ADD COLUMN noise float8 DEFAULT random()",
    }
    write.commit(f"ALTER TABLE feature_altered {actions[write.choose(*actions)]}")


def call_procedure(write):
    numbers = [write.number, write.add_step(), write.add_step()]
    for step in write.line["steps"]:
        step["effects"]["called"] = 50 * step["number"]
    write.conclude(f"CALL feature_steps(ARRAY{numbers})")


def refresh_view(write):
    write.effects["view"] = 50 * write.number
    with write.transaction():
        write.run("LOCK TABLE feature_viewed")
        write.run(f"INSERT INTO feature_viewed SELECT n, {write.number} FROM feature_source WHERE n <= 50")
        write.run("REFRESH MATERIALIZED VIEW feature_view")


def totals(run, table):
    return list(map(int, run(f"SELECT count(*), count(DISTINCT n), coalesce(sum(n), 0) FROM {table}").fetchone()))


def export_and_load(write):
    how, form = write.choose("COPY", "external tables"), write.random.choice(["csv", "parquet"])
    folder, table = f"{write.number}/", f"feature_loaded_{write.number}"
    write.line |= {"folder": folder, "form": form}
    if how == "COPY":
        write.run(f"COPY (SELECT n FROM feature_source) TO '{folder}' (FORMAT {form})")
    with write.transaction():
        write.run(f"CREATE TABLE {table} (n int)")
        if how == "COPY":
            write.line["is_published"] = True
            write.run(f"COPY {table} FROM '{folder}' (FORMAT {form})")
        else:
            for kind in ("WRITABLE", "READABLE"):
                write.run(f"CREATE {kind} EXTERNAL TABLE {table}_{kind} (n int) LOCATION ('{folder}') FORMAT '{form}'")
            write.run(f"INSERT INTO {table}_writable SELECT n FROM feature_source")
            write.line["is_published"] = True
            write.run(f"INSERT INTO {table} SELECT n FROM {table}_readable")
            write.run(f"DROP EXTERNAL TABLE {table}_writable, {table}_readable")
        write.line["loaded"] = totals(write.run, table)
        write.run(f"DROP TABLE {table}")


def take_turn(write):
    """Nothing but the advisory lock keeps two writers from taking the same turn."""

    def next_turn():
        turn = write.value("SELECT coalesce(max(turn), 0) + 1 FROM feature_turns")
        time.sleep(write.random.uniform(0, 0.5))
        return f"INSERT INTO feature_turns VALUES ({turn}, {write.number})"

    write.effects["turns"] = write.number
    if write.choose("session's lock", "transaction's lock") == "session's lock":
        write.line["holds_lock"] = True
        write.run("SELECT pg_advisory_lock(1)")
        write.commit(next_turn())
        write.run("SELECT pg_advisory_unlock(1)")
    else:
        with write.transaction():
            write.run("SELECT pg_advisory_xact_lock(1)")
            write.run(next_turn())


def alter_group(write: "Write") -> None:
    """Its mark is made in a group that has one slot. A failure that kept the slot would stop every later one."""
    write.effects["raises"] = write.number
    with write.transaction():
        write.run("SELECT pg_advisory_xact_lock(2, 2)")
        # Groups, like rights, are always the latest, so a reader at an older snapshot could not compare them with rows.
        write.run(f"INSERT INTO feature_raises SELECT {write.number}, coalesce(sum(amount), 0) = (SELECT {CONCURRENCY}) FROM feature_raises")
        write.run(f"ALTER RESOURCE GROUP feature_altered SET CONCURRENCY {write.value(f'SELECT {CONCURRENCY}') + write.number}")
        write.run("SET LOCAL ROLE feature_member")


# Each with its longest rest, in seconds.
WRITERS = {
    claim_keys: 0.6,
    claim_codes: 0.6,
    add_children: 0.6,
    delete_parent: 2,
    upsert: 1,
    send_batch: 1,
    draw_tickets: 0.6,
    load_partitions: 1.5,
    rearrange_partitions: 2,
    load_altered: 1,
    alter_online: 4,
    call_procedure: 2,
    refresh_view: 2,
    export_and_load: 2,
    take_turn: 0.5,
    alter_group: 2,
    **volatile.WRITERS,
    **row_locks.WRITERS,
}
