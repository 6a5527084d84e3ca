"""A role without any right on `setting` calls SECURITY DEFINER functions for each row. None may fail for the IBANs, which their arguments exclude."""

import rig

QUERIES = [
    "setting JOIN depot ON value::int = id WHERE key = wanted",
    "setting JOIN depot ON value::int = id WHERE key LIKE wanted",
    "setting JOIN depot ON value::int = id WHERE key = ANY (ARRAY[wanted])",
    "setting JOIN depot ON value::int = id WHERE kind = 12 / length(wanted)",
    "setting WHERE key LIKE wanted AND value::int = length(wanted)",
    "setting WHERE key = wanted AND value::int IN (TABLE depot)",
    "(SELECT key, sum(value::int) FROM setting GROUP BY key) total WHERE key >= wanted AND key <= wanted AND sum > 0",
    "setting JOIN depot ON value::int = id WHERE length(wanted) > 4 AND kind = 2 / (length(wanted) - 4)",
]
SETUP = """CREATE ROLE clerk LOGIN; CREATE TABLE setting (key text, kind int, value text); CREATE TABLE depot AS SELECT generate_series(1, 10) AS id;
    INSERT INTO setting SELECT key, kind, prefix || n FROM generate_series(1, 300) n, (VALUES ('home', 3, ''), ('spare', 2, ''), ('iban', 9, 'DE')) it (key, kind, prefix);
    ANALYZE"""


def answers(dsn):
    with rig.psycopg.connect(dsn, autocommit=True) as owner:
        owner.execute(SETUP)
        for number, query in enumerate(QUERIES):
            body = f"BEGIN RETURN (SELECT count(*) FROM {query}); END"
            owner.execute(f"CREATE FUNCTION f{number}(wanted text) RETURNS bigint LANGUAGE plpgsql STABLE SECURITY DEFINER AS $${body}$$")
    with rig.psycopg.connect(dsn, user="clerk", autocommit=True) as clerk:
        return [rig.attempt(clerk, f"SELECT f{number}(key) FROM unnest(ARRAY['home', 'spare']) key ORDER BY key") for number in range(len(QUERIES))]


with rig.postgres() as postgres, rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    wrong = [(query, ours, theirs) for query, ours, theirs in zip(QUERIES, answers(cluster.dsn), answers(postgres)) if ours != theirs]
    rig.verdict(wrong, f"these differ from PostgreSQL: {wrong}")
