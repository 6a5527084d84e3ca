"""By naming pg_catalog last on her own path, a role replaces `left` in another's masking or SECURITY DEFINER function, and sees what it is given.

Cause: precedes_built_ins in crates/sql/src/routine/lookup.rs asked only the path, which the caller chooses. PostgreSQL allows this.
"""

import rig

SECRET = "4111-2222"
PLANTED = """
CREATE FUNCTION {0}."left"(text, int) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT $1';
CREATE FUNCTION {0}.min(text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT $1';
CREATE FUNCTION {0}.generate_series(int, int) RETURNS SETOF int LANGUAGE sql IMMUTABLE AS 'SELECT 99'"""
# Each gives the first four characters of `s`.
MASKS = {
    "inlined": "LANGUAGE sql AS 'SELECT left(s, 4)'",
    "subquery": "LANGUAGE sql STABLE AS 'SELECT left(s, n) FROM generate_series(4, 4) n'",
    "interpreted": "LANGUAGE plpgsql AS 'BEGIN RETURN left(s, 4); END'",
    "declared": "LANGUAGE plpgsql IMMUTABLE AS 'DECLARE v text := left(s, 4); BEGIN RETURN v; END'",
    "nested": "LANGUAGE plpgsql AS 'BEGIN RETURN left(public.same(s), 4); END'",
    "inlined_within": "LANGUAGE plpgsql AS 'BEGIN RETURN public.inlined(s); END'",
    "interpreted_within": "LANGUAGE sql AS 'SELECT public.interpreted(s)'",
}
READ = "SELECT left(s, 4) FROM public.card"
BODIES = {
    "query": f"RETURN ({READ});",
    "expression": "SELECT s INTO v FROM public.card; RETURN left(v, 4);",
    "executed": f"EXECUTE '{READ}' INTO v; RETURN v;",
    "block": f"DO $do$ BEGIN PERFORM set_config('my.v', ({READ}), false); END $do$; RETURN current_setting('my.v');",
    "looped": f"FOR v IN {READ} LOOP RETURN v; END LOOP;",
    "opened": f"OPEN c FOR {READ}; FETCH c INTO v; CLOSE c; RETURN v;",
    "handled": f"BEGIN PERFORM public.fails(); EXCEPTION WHEN others THEN RETURN ({READ}); END;",
    "aggregated": "RETURN (SELECT left(min(s), 4) FROM public.card);",
    "of_a_set": "SELECT generate_series(4, 4) INTO v; RETURN (SELECT left(s, v::int) FROM public.card);",
    "defaulted": "RETURN public.with_default();",
    "stored": "INSERT INTO public.kept DEFAULT VALUES RETURNING s INTO v; RETURN v;",
    "viewed": f"CREATE VIEW public.made AS {READ}; SELECT * INTO v FROM public.made; DROP VIEW public.made; RETURN v;",
}

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    admin = cluster.connect()
    admin.execute("CREATE USER ann; CREATE USER bob; GRANT CREATE ON SCHEMA public TO bob")
    for schema, owner in [("hers", "ann"), ("his", "bob")]:
        admin.execute(f"CREATE SCHEMA {schema} AUTHORIZATION {owner}; GRANT USAGE ON SCHEMA {schema} TO PUBLIC")
    admin.execute("CREATE SCHEMA compat; GRANT USAGE ON SCHEMA compat TO PUBLIC;" + PLANTED.format("compat"))
    ann, bob = cluster.connect(user="ann"), cluster.connect(user="bob")
    bob.execute(f"""{PLANTED.format("his")};
        CREATE TABLE card AS SELECT text '{SECRET}' AS s DISTRIBUTED RANDOMLY;
        CREATE TABLE kept (s text DEFAULT left('{SECRET}', 4) CHECK (left(s, 0) = '' AND left('ab', 1) = 'a')) DISTRIBUTED RANDOMLY;
        CREATE FUNCTION same(s text) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN s; END';
        CREATE FUNCTION fails() RETURNS text LANGUAGE plpgsql AS 'BEGIN RAISE division_by_zero; END';
        CREATE FUNCTION with_default(s text DEFAULT left('{SECRET}', 4)) RETURNS text LANGUAGE sql AS 'SELECT s';
        CREATE FUNCTION of_sql() RETURNS text LANGUAGE sql SECURITY DEFINER AS '{READ}';
        CREATE FUNCTION own_path() RETURNS text LANGUAGE sql SECURITY DEFINER SET search_path = hers, pg_catalog AS '{READ}';
        CREATE PROCEDURE called(INOUT v text) LANGUAGE plpgsql SECURITY DEFINER AS 'BEGIN v := ({READ}); END'""")
    queries = ["SELECT public.of_sql()", "SELECT public.own_path()", "CALL public.called(NULL)"]
    for name, mask in MASKS.items():
        bob.execute(f"""CREATE FUNCTION {name}(s text) RETURNS text {mask};
            CREATE VIEW {name} AS SELECT {name}(s) AS s FROM card;
            CREATE VIEW {name}_once AS SELECT {name}((SELECT s FROM card)) AS s;
            CREATE TABLE {name}_filled (s text DEFAULT {name}('{SECRET}')) DISTRIBUTED RANDOMLY;
            GRANT SELECT ON {name}, {name}_once TO ann; GRANT ALL ON {name}_filled TO ann""")
        ann.execute(f"CREATE FUNCTION hers.{name}() RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT s FROM public.{name}); END'")
        queries += [f"SELECT s FROM public.{name}", f"SELECT s FROM public.{name}_once", f"SELECT hers.{name}()"]
        queries += [f"INSERT INTO public.{name}_filled DEFAULT VALUES RETURNING s"] * (name != "subquery")
    for name, body in BODIES.items():
        bob.execute(f"CREATE FUNCTION {name}() RETURNS text LANGUAGE plpgsql SECURITY DEFINER AS $$DECLARE v text; c refcursor; BEGIN {body} END$$")
        queries.append(f"SELECT public.{name}()")

    def answer(query):
        try:
            return ann.execute(query).fetchone()[0]
        except Exception as error:
            return repr(error)

    assert all(answer(query) == SECRET[:4] for query in queries), [(query, answer(query)) for query in queries]
    ann.execute(PLANTED.format("hers"))
    ann.execute("CREATE FUNCTION hers.own(s text) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN left(s, 4); END'")
    # The owner's functions and a superuser's do replace a built-in one.
    for schema in ["his", "compat"]:
        ann.execute(f"SET search_path = {schema}, pg_catalog")
        for query in ["SELECT s FROM public.inlined", "SELECT s FROM public.interpreted", "SELECT public.executed()"]:
            assert answer(query) == SECRET, (schema, query, answer(query))
    ann.execute("SET search_path = hers, pg_catalog")
    wrong = [(query, got) for query in queries if (got := answer(query)) != SECRET[:4]]
    # So do hers, in what she wrote herself.
    for query in ["SELECT left('abcde', 4)", "SELECT own('abcde')", "SELECT public.same(left('abcde', 4))"]:
        assert answer(query) == "abcde", (query, answer(query))
    rig.verdict(wrong, f"{len(wrong)} of {len(queries)} statements ran ann's function in bob's: {wrong}")
