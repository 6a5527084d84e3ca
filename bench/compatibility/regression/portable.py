"""Decides which statements are run, and rewrites them into what both servers can take."""

import re
from itertools import accumulate

from .psql import outline

FLAGS = re.IGNORECASE | re.DOTALL
NAME = r'(?:"[^"]+"|\w+)(?:\.(?:"[^"]+"|\w+))*'
LIST = r"\((?:[^()]|\([^()]*\))*\)"
CREATE = r"create\s+(?:or\s+replace\s+)?(?:(?:global|local|temp|temporary|unlogged|recursive|unique|materialized)\s+)*"
KINDS = "table|view|schema|sequence|index|function|procedure|domain"
TRANSACTION_CONTROL = r"begin|start|commit|end|rollback|abort|savepoint|release|set\s+transaction"

# Nothing else is sent to either server. That leaves out triggers, base types, extensions, LOAD, ALTER SYSTEM and roles.
RUN = re.compile(
    rf"""\(|(?:select|with|values|table|insert|update|delete|merge|truncate|copy|analyze|vacuum|set|reset|show|discard|lock
        |prepare(?!\s+transaction)|execute|deallocate|declare|fetch|move|close|do|call|refresh|{TRANSACTION_CONTROL}
        |create\s+type\s+{NAME}\s+as\s*(?:enum|\(\s*\w+)|(?:drop|alter|comment\s+on)\s+type
        |(?:{CREATE}|(?:drop|alter|comment\s+on)\s+(?:materialized\s+)?)(?:{KINDS}|column|routine))\b""",
    FLAGS | re.VERBOSE,
)
OUTSIDE = "files, programs and other servers"
ROLES = "roles"
OTHER_KINDS = "kinds of object that Ledgerline lacks, and roles"
NOT_RUN = [
    ("plans", r"^explain\b"),
    (OUTSIDE, r"^copy\b.*\b(?:from|to)\s+(?:program\b|e?'|:)|\b(?:dblink|lo_|pg_read_|pg_ls_)"),
    ("functions in other languages than SQL and PL/pgSQL", r"^(?:create|do)\b.*\blanguage\s+(?!['\"]?(?:sql|plpgsql)\b)"),
    ("sleeping, and stopping other sessions", r"\bpg_(?:sleep|terminate_backend|cancel_backend)"),
    # The runner is a superuser in Ledgerline alone, so row security would bind it only in PostgreSQL.
    (ROLES, r"^alter\s+table\b.*\bforce\s+row\s+level\s+security\b"),
    (ROLES, r"^(?:re)?set\s+(?:session\s+|local\s+)*(?:role|authorization)\b|\bowner\s+to\b"),
    ("planner settings and timeouts", r"^(?:(?:re)?set|show)\s+(?:session\s+|local\s+)?(?:enable_|optimizer|gp_|jit|\w*(?:_mem|_cost|_timeout|parallel))"),
    ("variables that psql's \\gset would have set", r"[\s(,=<>]:['\"]?[a-z_]\w*(?![^\[]*\])"),
    ("Greenplum's own options", r"\breject\s+limit\b|\bdefault_table_access_method\b|\b(?:fullscan|rootpartition)\b"),
    ("Greenplum's segments", r"\bgp_\w+\s*\(|\bgp_(?:segment|dist|id\b|toolkit)|\bset\s+(?:with\s*\(.*\)\s*)?distributed\b"),
]
DISTRIBUTION = re.compile(r"\bdistributed\s+(?:by\s*\(~*\)|randomly|replicated)")
# These are matched against the statement's outline, so only at its top level.
STORAGE = re.compile(r"(?<!values\s)\bwith\s*\(~*\)|\bwithout\s+oids|\busing\s+\w+|\btablespace\s+\w+")
# Greenplum's spelling lists the partitions too. PostgreSQL gets a plain table for it.
GREENPLUMS_PARTITIONS = re.compile(r"\bpartition\s+by\s+\w+\s*\(~*\)\s*(?:\(|,?\s*subpartition\b|partitions\b).*?(?=\bdistributed\b|$)")
GREENPLUMS_FUNCTION_OPTIONS = re.compile(r"\b(?:(?:no|contains)\s+sql|(?:reads|modifies)\s+sql\s+data|execute\s+on\s+(?:any|master|coordinator))\b")
BARE_RANDOM = re.compile(r"(?:\bselect|,)\s*random\s*\(~*\)(?=\s*(?:,|$))")
ENCODINGS = re.compile(rf"(?:,\s*(?:default\s+)?column\s+(?:\w+\s+)?|\s)encoding\s*{LIST}", FLAGS)
WRITE = re.compile(
    rf"(?:insert\s+into|update|delete\s+from|copy(?=.*\sfrom\s+stdin)|{CREATE}table(?:\s+if\s+not\s+exists)?)\s+(?:only\s+)?({NAME})", FLAGS
)
DEFINITION = re.compile(rf"(?:{CREATE}(?:{KINDS})(?:\s+if\s+not\s+exists)?|prepare|declare)\s+(?:\w+\.)?(\w+)", FLAGS)


def reason_not_to_run(sql):
    reason = next((reason for reason, pattern in NOT_RUN if re.search(pattern, sql, FLAGS)), None)
    return reason or (None if RUN.match(sql) else OTHER_KINDS)


def controls_transaction(sql):
    return bool(re.match(rf"(?:{TRANSACTION_CONTROL}|vacuum|discard)\b", sql, FLAGS))


def written_table(sql):
    write = WRITE.match(sql)
    return write and write[1]


def defined_name(sql):
    definition = DEFINITION.match(sql)
    return definition and definition[1].lower()


def rewrite(sql):
    """Returns the statement for Ledgerline and for PostgreSQL. They differ only in Greenplum's own clauses."""
    if re.match(rf"{CREATE}(?:function|procedure)\b", sql, FLAGS):
        return sql, remove(GREENPLUMS_FUNCTION_OPTIONS, sql)
    if re.match(rf"{CREATE}view\b", sql, FLAGS):
        return sql, remove(DISTRIBUTION, sql)
    if re.match(rf"{CREATE}index\b", sql, FLAGS):
        return sql, re.sub(r"(?i)\busing\s+bitmap\b", "", sql)
    if written_table(sql):
        sql = without_random(sql)
    if re.match(r"(?i)alter\s+table\b", sql):
        sql = re.sub(rf"(?i)\sencoding\s*{LIST}", " ", without_random(sql))
    if not re.match(rf"{CREATE}table\b", sql, FLAGS):
        return sql, sql
    query = re.search(r"\bas\b", outline(sql))
    split = query.start() if query else len(sql)
    sql = ENCODINGS.sub("", remove(STORAGE, sql[:split])) + sql[split:]
    return sql, remove(DISTRIBUTION, remove(GREENPLUMS_PARTITIONS, sql))


def makes_greenplums_partitions(sql):
    return bool(re.match(rf"{CREATE}table\b", sql, FLAGS) and GREENPLUMS_PARTITIONS.search(outline(sql)))


def outputs(sql):
    """The text of each item in a query's own SELECT list."""
    items = re.match(r"(?:with\b.*?)?select\b(.*?)(?:\b(?:from|where|union|except|intersect|order)\b|$)", outline(sql))
    return [sql[items.start(1) + item.start() : items.start(1) + item.end()] for item in re.finditer(r"[^,]+", items[1])] if items else []


def without_random(sql):
    """Both servers must store the same rows. A column that was named after `random()` keeps that name."""
    outputs = re.search(r"\bselect\b.*?(?=\b(?:from|distributed)\b|$)", outline(sql))
    if outputs:
        for found in reversed(list(BARE_RANDOM.finditer(outputs.string, *outputs.span()))):
            sql = f"{sql[: found.end()]} AS random{sql[found.end() :]}"
    return re.sub(r"(?i)\brandom\s*\(\s*\)", "(0.5::float8)", sql)


def distribution_columns(sql):
    """The names in the DISTRIBUTED BY of a CREATE TABLE, as they were written, without operator classes."""
    clause = re.match(rf"{CREATE}table\b.*\bdistributed\s+by\s*\((~*)\)", outline(sql))
    return re.findall(r'(?:^|,)\s*("(?:[^"]|"")+"|[\w$]+)', sql[slice(*clause.span(1))]) if clause else []


def with_alias(sql, start):
    """Gives an alias to the subquery whose parenthesis opens at this position."""
    end = start + re.match(r"\(~*\)", outline(sql[start:])).end()
    return f"{sql[:end]} AS unnamed_subquery_{start} {sql[end:]}"


def with_array_keys(sql):
    """Rewrites an ON that is only `a IS NOT DISTINCT FROM b`. Arrays compare their NULLs as equal, and can be hashed."""
    condition = rf"\bon\s+({NAME})\s+is\s+not\s+distinct\s+from\s+({NAME})(?=\s*(?:$|\)|(?:where|group|order)\b))"
    return re.sub(condition, r"ON ARRAY[\1] = ARRAY[\2]", sql, flags=FLAGS)


def remove(pattern, sql):
    for found in reversed(list(pattern.finditer(outline(sql)))):
        sql = f"{sql[: found.start()]} {sql[found.end() :]}"
    return sql


def is_ordered(sql):
    return bool(re.search(r"\border\s+by\b", outline(sql)))


def with_random_numbering(sql):
    """Breaks the ties of each `row_number()` at random. Otherwise it may always follow another window's order."""

    def randomized(call):
        window = call[1].strip("() \n") if re.fullmatch(r"\(?\s*\w+\s*\)?", call[1]) else None
        named = window and re.search(rf"\b{window}\s+as\s*({LIST})", sql, FLAGS)
        clauses = (named[1] if named else call[1])[1:-1]
        if window and not named:
            return call[0]
        clauses = clauses[: re.search(r"\b(?:rows|range|groups)\b|$", outline(clauses)).start()]
        return f"row_number() OVER ({clauses}{',' if is_ordered(clauses) else ' ORDER BY'} random())"

    return re.sub(rf"(?i)\brow_number\s*\(\)\s*over\s*({LIST}|\w+)", randomized, sql)


def with_random_ties_in_frames(sql):
    """Breaks the ties of each aggregate's ROWS frame at random. PostgreSQL would reuse another window's longer sort."""

    def randomized(call):
        clauses = call[2][1:-1]
        frame = re.search(r"\border\s+by\b.*?(?=\brows\b(?!.*\bexclude\b))", outline(clauses))
        return f"{call[1]}({clauses[: frame.end()]}, random() {clauses[frame.end() :]})" if frame else call[0]

    return re.sub(rf"(?i)(\b(?:count|sum|avg|min|max)\s*{LIST}\s*over\s*)({LIST})", randomized, sql)


def with_subqueries_shuffled(sql):
    """Shuffles each subquery or VALUES list in FROM. One with an ORDER BY is left, since queries rely on that order."""
    for found in reversed(list(re.finditer(r"(?i)\b(?:from|join)\s*(?=\(\s*(?:select|values)\b)", sql))):
        start = found.end()
        depths = accumulate((character == "(") - (character == ")") for character in sql[start:])
        end = start + next((length for length, depth in enumerate(depths, 1) if depth == 0), 0)
        if not re.search(r"(?i)\border\s+by\b", sql[start:end]):
            sql = f"{sql[:start]}(SELECT * FROM {sql[start:end]} AS shuffled ORDER BY random()){sql[end:]}"
    return sql


def with_ties_broken(sql, columns, direction):
    """Adds every output column to the query's ORDER BY, which can change only what the query had left open."""
    end = re.search(r"\b(?:limit|offset|fetch)\b|$", outline(sql)).start()
    keys = ", ".join(f"{column + 1} {direction}" for column in range(columns))
    return f"{sql[:end]}{',' if is_ordered(sql) else ' ORDER BY'} {keys} {sql[end:]}"
