"""UNDROP and `restore --table` after schemas are renamed, among namesakes of other types, and into a database of another locale.

Each case must come back, or be refused with its own SQLSTATE. A refusal of a table that would mean the same fails too.
"""

import tempfile

import rig

POLICY = "CREATE TABLE t (id int, doc jsonb); CREATE POLICY p ON t USING ({})"
FUNCTION = "CREATE FUNCTION f({}) RETURNS {} {} LANGUAGE sql AS 'SELECT 1'"
# What is made, what happens once the table is dropped, and what UNDROP gives.
UNDROPS = [
    ("CREATE TABLE o (x text); " + POLICY.format("EXISTS (SELECT FROM o WHERE x < 'b')"), 'ALTER TABLE o ALTER x TYPE text COLLATE "en-x-icu"', "42804"),
    ("CREATE TABLE o (x varchar(3)); " + POLICY.format("EXISTS (SELECT FROM o WHERE x < 'b')"), "ALTER TABLE o ALTER x TYPE varchar(9)", "UNDROP TABLE"),
    ("CREATE DOMAIN d AS int; " + POLICY.format("(doc->>'n')::d < '10'"), "DROP DOMAIN d; CREATE DOMAIN d AS text", "42804"),
    ("CREATE DOMAIN d AS int; " + POLICY.format("(doc->>'n')::d < '10'"), "DROP DOMAIN d; CREATE DOMAIN d AS int", "UNDROP TABLE"),
    ("CREATE TYPE e AS ENUM ('b', 'a'); " + POLICY.format("(doc->>'a')::e < (doc->>'b')::e"), "DROP TYPE e; CREATE DOMAIN e AS text", "42704"),
    (
        FUNCTION.format("a int, b int", "int", "") + "; " + POLICY.format("f(a => id, b => 1) > 0"),
        "DROP FUNCTION f; " + FUNCTION.format("b int, a int", "int", ""),
        "42804",
    ),
    (
        FUNCTION.format("int", "int", "IMMUTABLE") + "; CREATE TABLE t (id int, n int GENERATED ALWAYS AS (f(id)) STORED)",
        "DROP FUNCTION f; " + FUNCTION.format("int", "int", "VOLATILE"),
        "42P17",
    ),
]
# Each table, and whether it means the same under C.utf8 as under C.
RESTORES = {
    "plain": ("(id serial PRIMARY KEY, code text DEFAULT 'x' || nextval('other'), doc jsonb CHECK (doc->>'a' < 'x'), at timestamptz DEFAULT now())", True),
    "own_text": ("(name text CHECK (name ~ '^\\w+$'), login text DEFAULT current_user, tenant text DEFAULT current_setting('app.tenant'))", True),
    "by_default": ("(name text DEFAULT upper('ä'))", False),
    "by_domain": ("(name word)", False),
    "by_function": ("(name text CHECK (is_word(name)))", False),
}
USED = """CREATE SEQUENCE other; CREATE DOMAIN word AS text CHECK (VALUE = lower(VALUE));
    CREATE FUNCTION is_word(text) RETURNS bool LANGUAGE plpgsql AS $$BEGIN RETURN 'ä' ~ '\\w'; END$$"""

with tempfile.TemporaryDirectory() as archive, rig.Cluster("--archive", archive, hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    wrong = []
    for number, (made, meanwhile, expected) in enumerate(UNDROPS):
        db.execute(f"CREATE SCHEMA s{number}; SET search_path = s{number}; {made}")
        db.execute(f"DROP TABLE t; {meanwhile}")
        if (outcome := rig.attempt(db, "UNDROP TABLE t")) != expected:
            wrong.append(f"after {meanwhile}, UNDROP gave {outcome}")

    db.execute("CREATE SCHEMA live; CREATE SCHEMA staging; CREATE TABLE live.t (id serial, n int); CREATE TABLE staging.t (n int)")
    db.execute("INSERT INTO live.t (n) VALUES (1); INSERT INTO staging.t VALUES (2)")
    db.execute("DROP TABLE live.t, staging.t")
    db.execute("ALTER SCHEMA live RENAME TO old; ALTER SCHEMA staging RENAME TO live")
    reads = ["UNDROP TABLE live.t; UNDROP TABLE old.t", "SELECT live.n, old.n FROM live.t live, old.t old", "SELECT nextval('old.t_id_seq') > 1"]
    if (outcomes := [rig.attempt(db, sql) for sql in reads]) != ["UNDROP TABLE", [(2, 1)], [(True,)]]:
        wrong.append(f"after the renames: {outcomes}")

    db.execute("CREATE DATABASE books LOCALE 'C'")
    with cluster.connect(dbname="books") as books:
        books.execute(USED + "".join(f"; CREATE TABLE {name} {columns}" for name, (columns, _) in RESTORES.items()))
        (moment,) = books.execute("SELECT now()::text").fetchone()
    db.execute("DROP DATABASE books WITH (FORCE)")
    db.execute("CREATE DATABASE books")
    cluster.connect(dbname="books").execute(USED)
    cluster.command("backup").check_returncode()
    for name, (_, is_same) in RESTORES.items():
        done = cluster.command("restore", "--from", archive, "--database", "books", "--table", name, "--at", moment)
        if done.returncode if is_same else "locale" not in done.stderr:
            wrong.append(f"the restore of {name} gave {done.returncode} {done.stderr}")
    rig.verdict(wrong, "; ".join(wrong) or "each came back or was refused")
