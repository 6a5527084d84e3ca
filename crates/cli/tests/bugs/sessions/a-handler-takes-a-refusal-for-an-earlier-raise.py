"""Once a RAISE had had the code and message of one of Ledgerline's own errors, later handlers of that statement caught the real one too."""

import psycopg.sql
import rig

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    session = cluster.connect()
    session.execute("CREATE TABLE item AS SELECT 1 AS id")
    refused = "SELECT id FROM item FOR UPDATE NOWAIT"
    try:
        session.execute(refused)
        rig.undecided("the query is no longer refused")
    except psycopg.errors.FeatureNotSupported as error:
        message = error.diag.message_primary
    session.execute("CREATE FUNCTION mimic(words text) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RAISE feature_not_supported USING MESSAGE = words; END $$")
    session.execute("""CREATE FUNCTION pass_on(words text) RETURNS int LANGUAGE plpgsql AS $$
        BEGIN RETURN mimic(words); EXCEPTION WHEN OTHERS THEN RAISE; END $$""")
    session.execute("""CREATE FUNCTION attempt(words text, statement text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN
        BEGIN PERFORM pass_on(words); EXCEPTION WHEN OTHERS THEN NULL; END;
        EXECUTE statement; RETURN 'ran'; EXCEPTION WHEN OTHERS THEN RETURN 'caught'; END $$""")
    got = [rig.attempt(session, psycopg.sql.SQL("SELECT attempt({}, {})").format(message, it)) for it in ("SELECT 1", refused)]
rig.verdict(got != [[("ran",)], "0A000"], f"a query that runs and one that is refused gave {got}")
