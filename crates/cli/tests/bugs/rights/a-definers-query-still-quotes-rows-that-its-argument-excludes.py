"""A SECURITY DEFINER function that is called for each row still fails with 22P02, quoting an IBAN that its argument excludes.

Promise: errors tell nothing of hidden rows, and the result equals PostgreSQL's.
Cause: decorrelate/selection.rs takes a condition down to its relation only in some shapes. It stops at a subquery's value and at an output that can fail,
draws no condition from an OR, and `implied` follows one equality between bare columns of one type, with an outer value that cannot fail.
Controls: PostgreSQL, and each function called once with a constant.
"""

import rig

TOTALS = "(SELECT key, kind, sum(value::int) FROM setting GROUP BY key, kind) total"
QUERIES = [
    "setting JOIN depot ON value::int = id WHERE key = (SELECT wanted)",
    "setting JOIN depot ON value::int = id WHERE kind = (SELECT kind FROM keys WHERE name = wanted)",
    "setting JOIN depot ON value::int = id WHERE key = wanted AND id > 1 OR key = 'home' AND id < 1",
    "(SELECT kind + 1 AS next, value::int FROM setting) it JOIN depot ON value = id WHERE next = 8 - length(wanted)",
    f"keys JOIN {TOTALS} ON key = short WHERE short = wanted AND sum > 0",
    f"keys JOIN {TOTALS} USING (kind) WHERE keys.kind = 7 - length(wanted) AND sum > 0",
    f"keys a JOIN keys b ON a.name = b.name JOIN {TOTALS} ON key = b.name WHERE a.name = wanted AND sum > 0",
]
SETUP = """CREATE ROLE clerk LOGIN; CREATE TABLE setting (key text, kind int, value text); CREATE TABLE depot AS SELECT generate_series(1, 10) AS id;
    INSERT INTO setting SELECT key, kind, prefix || n FROM generate_series(1, 300) n, (VALUES ('home', 3, ''), ('spare', 2, ''), ('iban', 9, 'DE')) it (key, kind, prefix);
    CREATE TABLE keys AS SELECT DISTINCT key AS name, kind, key::varchar(9) AS short FROM setting; ANALYZE"""


def answers(dsn):
    with rig.psycopg.connect(dsn, autocommit=True) as owner:
        owner.execute(SETUP)
        for number, query in enumerate(QUERIES):
            body = f"BEGIN RETURN (SELECT count(*) FROM {query}); END"
            owner.execute(f"CREATE FUNCTION f{number}(wanted text) RETURNS bigint LANGUAGE plpgsql STABLE SECURITY DEFINER AS $${body}$$")
    with rig.psycopg.connect(dsn, user="clerk", autocommit=True) as clerk:
        calls = ["SELECT f{}('home')", "SELECT f{}(key) FROM unnest(ARRAY['home', 'spare']) key ORDER BY key"]
        return [[rig.attempt(clerk, call.format(number)) for number in range(len(QUERIES))] for call in calls]


with rig.postgres() as postgres, rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    (once, ours), (reference, theirs) = answers(cluster.dsn), answers(postgres)
    if once != reference or any(isinstance(it, str) for it in theirs):
        rig.undecided(f"the controls gave {once} and {theirs}")
    wrong = {number: got for number, (got, wanted) in enumerate(zip(ours, theirs)) if got != wanted}
    rig.verdict(wrong, f"these queries differ from PostgreSQL: {wrong}")
