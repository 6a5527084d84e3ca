"""The rules by which two answers from the system catalogs may differ: each server describes itself.

No rule excuses a statement for the words in it. Each takes one stated thing out of both answers, and what is left must
be equal. A statement that needs two rules at once stays DIFFERENT, unless both are about views.
"""

import re
from collections import Counter
from dataclasses import replace

from . import portable

OID, INTEGER = 26, 23
IS_USERS = "oid >= 16384"
HEAP_COLUMNS = {"reltoastrelid": "0::oid", "relfrozenxid": "'0'::xid", "amhandler": "0::regproc"}
READS_CATALOG = re.compile(r"(?i)\b(?:from|join|table)\s+(?:(?:pg_catalog\.)?pg_\w+|information_schema\.\w+)\b(?![.(])")
RULE_AND_QUERY = re.compile(rb"(CREATE RULE .*? DO INSTEAD )?(.*)", re.DOTALL)
PLAN_PARTS = re.compile(r":planTree (?P<tree>.*) :rtable (?P<rtable>.*) :subplans (?P<subplans>.*) :rewindPlanIDs")
# Where a node stood in the text, what an inner output or a window is called, and whether a join's alias or a cast was written.
SPELLING_IN_PLAN = re.compile(r" :(?:location|varnosyn|varattnosyn|winref|resname|resorigtbl|resorigcol|funcformat|relabelformat) \S+(?<![})])")
# Dropping tables does not remove a session's cursors and prepared statements, so they would pass for built in.
SESSION_STATE = re.compile(r"(?i)\bpg_(?:cursors|prepared_statements)\b")
UPDATABILITY = ("is_updatable", "is_insertable_into")


def explaining_rule(pair, sql, ours, theirs):
    """The verdict of the first rule under which the answers agree, or None. Both sessions are inside a transaction."""
    rules = [
        ("not comparable: catalogs, equal once oids and temporary schemas are replaced by names", agree_by_name),
        ("not comparable: catalogs, equal once PostgreSQL's TOAST tables, frozen xids and handlers read as 0", agree_without_heap),
        ("not comparable: catalogs, equal but that Ledgerline says of a view that it cannot be written through", agree_but_for_writable_views),
        ("not comparable: catalogs, equal but for a view's text, from which PostgreSQL makes the same columns and plan", agree_on_meaning_of_views),
    ]
    verdict = next((verdict for verdict, agree in rules if agree(pair, sql, ours, theirs)), None)
    return verdict or compare_users_objects(pair, sql, ours, theirs)


def are_equal(pair, sql, ours, theirs):
    return ours == theirs if pair.is_ordered(sql) else Counter(ours) == Counter(theirs)


def ask_and_undo(client, sql, preparation=()):
    """The statement's rows after a preparation, or None if anything fails."""
    client.require("SAVEPOINT catalogs")
    for step in [*preparation, sql]:
        answer = client.ask(step)
        if answer.error:
            break
    client.require("ROLLBACK TO catalogs; RELEASE catalogs")
    return None if answer.error else answer.rows


def agree_by_name(pair, sql, ours, theirs):
    """Oids and the numbers of temporary schemas are counters. The object that each stands for must be the same."""
    listing = f"""
        SELECT oid, 'relation ' || oid::regclass::text FROM pg_class WHERE {IS_USERS}
        UNION ALL SELECT oid, 'schema ' || nspname FROM pg_namespace WHERE {IS_USERS}
        UNION ALL SELECT oid, 'database' FROM pg_database WHERE datname = current_database()
        UNION ALL SELECT oid, 'role' FROM pg_roles WHERE rolname = current_user
        UNION ALL SELECT oid, 'access method' FROM pg_am WHERE amname = 'columnar'"""
    oid_types = (OID, INTEGER) if "::regclass" in sql and portable.written_table(sql) else (OID,)

    def named_rows(client, answer):
        names = dict(client.require(listing).rows)

        def named(value, ty):
            return value and re.sub(rb"\bpg_temp_\d+", b"pg_temp", names.get(value, value) if ty in oid_types else value)

        return [tuple(named(value, ty) for value, (_, ty) in zip(row, answer.columns)) for row in answer.rows]

    return ours.tag == theirs.tag and are_equal(pair, sql, named_rows(pair.ours, ours), named_rows(pair.theirs, theirs))


def agree_without_heap(pair, sql, ours, theirs):
    """Ledgerline has no TOAST tables and freezes no rows. Zero is how PostgreSQL says the same."""
    varied = re.sub(rf"(?i)\b(?:\w+\.)?({'|'.join(HEAP_COLUMNS)})\b", lambda found: HEAP_COLUMNS[found[1].lower()], sql)
    rows = ask_and_undo(pair.theirs, varied) if varied != sql else None
    return rows is not None and are_equal(pair, sql, ours.rows, rows)


def agree_but_for_writable_views(pair, sql, ours, theirs):
    """Ledgerline refuses to write through a view, so its NO is true. For a table it must say what PostgreSQL says."""
    names = [name for name, _ in theirs.columns]
    if "table_name" not in names:
        return False
    relations = pair.theirs.require(f"SELECT relname FROM pg_class WHERE {IS_USERS} GROUP BY 1 HAVING every(relkind = 'v')")

    def read_only(row):
        is_view = (row[names.index("table_name")],) in relations.rows
        return tuple(b"NO" if is_view and name in UPDATABILITY else value for name, value in zip(names, row))

    return are_equal(pair, sql, ours.rows, list(map(read_only, theirs.rows)))


def agree_on_meaning_of_views(pair, sql, ours, theirs):
    """Where PostgreSQL shows a view's text, ours must make a view there that has the same columns and the same plan."""
    if len(ours.rows) != len(theirs.rows):
        return False
    texts = pair.theirs.require(f"""
        SELECT ev_class::regclass, unnest(ARRAY[pg_get_viewdef(ev_class), pg_get_viewdef(ev_class, true),
            pg_get_viewdef(ev_class, 0), pg_get_ruledef(oid), pg_get_ruledef(oid, true)])
        FROM pg_rewrite WHERE {IS_USERS}""")
    view_of = {text: view.decode() for view, text in texts.rows}

    def means_the_same(our_text, their_text):
        if our_text is None or their_text not in view_of:
            return False
        our_rule, our_query = RULE_AND_QUERY.fullmatch(our_text).groups()
        if our_rule != RULE_AND_QUERY.fullmatch(their_text)[1]:
            return False
        pair.theirs.require("SAVEPOINT catalogs")
        is_made = not pair.theirs.ask(f"CREATE TEMP VIEW from_our_text AS {our_query.decode()}").error
        meaning = is_made and meaning_of_view(pair.theirs, "from_our_text")
        is_same = meaning and meaning == meaning_of_view(pair.theirs, view_of[their_text])
        pair.theirs.require("ROLLBACK TO catalogs; RELEASE catalogs")
        return is_same

    rows = [
        tuple(their if our != their and means_the_same(our, their) else our for our, their in zip(our_row, their_row))
        for our_row, their_row in zip(ours.rows, theirs.rows)
    ]
    return rows == theirs.rows or agree_but_for_writable_views(pair, sql, replace(ours, rows=rows), theirs)


def meaning_of_view(client, view):
    """Its columns, the executor's whole plan for it, and the tables that the plan's numbers stand for.

    EXPLAIN would not do: it leaves out a window's frame, a LIMIT's count and the rows of VALUES.
    """
    literal = view.replace("'", "''")
    columns = client.require(f"""
        SELECT attname, atttypid, atttypmod, attcollation FROM pg_attribute WHERE attrelid = '{literal}'::regclass ORDER BY attnum""")
    views = {oid.decode() for (oid,) in client.require(f"SELECT oid FROM pg_class WHERE relkind = 'v' AND {IS_USERS}").rows}
    client.require("SET LOCAL client_min_messages = log; SET LOCAL debug_pretty_print = off; SET LOCAL debug_print_plan = on")
    details = client.details_of_notices(f"EXPLAIN SELECT * FROM {view}")
    if not details:
        return None
    client.require("SET LOCAL debug_print_plan = off")
    plan = PLAN_PARTS.search(" ".join(details[0].split()))
    tables = [oid for oid in re.findall(r":relid (\d+)", plan["rtable"]) if oid not in views]
    return columns.rows, SPELLING_IN_PLAN.sub("", plan["tree"] + plan["subplans"]), tables


def compare_users_objects(pair, sql, ours, theirs):
    """Built-in functions, types, operators, catalogs and roles are each server's own.

    The query is run again with all the user's objects dropped. The rows that those objects add to the answer, and the
    rows that they take from it, must be the same on both servers.
    """
    text = pair.with_definitions(sql)
    if not re.match(r"(?i)select|with|table|execute", sql) or not READS_CATALOG.search(text) or SESSION_STATE.search(text):
        return None

    def effect_of_users_objects(client, answer):
        drops = client.require(f"""
            SELECT 'DROP ' || CASE relkind WHEN 'v' THEN 'VIEW' ELSE 'TABLE' END || ' IF EXISTS ' || oid::regclass::text || ' CASCADE'
            FROM pg_class WHERE {IS_USERS} AND relkind IN ('r', 'v') AND NOT pg_is_other_temp_schema(relnamespace)
            UNION ALL SELECT 'DROP SCHEMA ' || quote_ident(nspname) || ' CASCADE'
            FROM pg_namespace WHERE {IS_USERS} AND nspname !~ '^pg_'""")
        # The schemas go last.
        own_rows = ask_and_undo(client, sql, sorted((drop.decode() for (drop,) in drops.rows), reverse=True))
        if own_rows is None:
            return None
        return Counter(answer.rows) - Counter(own_rows), Counter(own_rows) - Counter(answer.rows)

    if Counter(ours.rows) == Counter(theirs.rows):
        # Only the order differs, and this rule does not compare orders.
        return None
    effect = effect_of_users_objects(pair.ours, ours)
    if effect is None or effect != effect_of_users_objects(pair.theirs, theirs):
        return None
    if any(effect):
        return "not comparable: catalogs, equal but for the rows that each server also gives with no user's object"
    return "not comparable: catalogs, where each server lists only its built-in objects; NO ROW was compared"
