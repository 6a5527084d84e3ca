"""COPY FROM STDIN computes a CHECK's function for every row of the table that it reads, and reports the errors of rows that nobody asked about.

`setting` holds numbers under some keys, and an IBAN under another. A SECURITY DEFINER function reads only the first kind. A role without
any right on the table makes a temporary table whose CHECK calls it, and copies one allowed key into that. She gets 22P02, which quotes the IBAN.
An INSERT of the same row succeeds. Without any attacker, a sound load, or the restore of a dump, fails with 22012 if its CHECK looks up
`price / pack` and some other product has a pack of 0.
"""

import psycopg
import rig

IBAN = "DE89 3704 0044 0532 0130 00"

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    session = cluster.connect()
    session.execute(f"""
        CREATE ROLE clerk LOGIN PASSWORD 'clerk';
        CREATE TABLE setting (key text, value text);
        INSERT INTO setting VALUES ('max_weight', '30'), ('max_volume', '200'), ('iban', '{IBAN}');
        CREATE FUNCTION limit_of(wanted text) RETURNS int LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = public, pg_temp AS $$
        BEGIN
            IF wanted NOT LIKE 'max%' THEN
                RAISE 'that key is private';
            END IF;
            RETURN (SELECT max(value::int) FROM setting WHERE key = wanted);
        END $$""")
    clerk = cluster.connect(user="clerk", password="clerk")
    clerk.execute("CREATE TEMP TABLE probe (key text CHECK (limit_of(key) > 0))")
    controls = [rig.attempt(clerk, sql) for sql in ("TABLE setting", "SELECT limit_of('iban')", "INSERT INTO probe VALUES ('max_weight'), ('max_volume')")]
    if controls != ["42501", "P0001", "INSERT 0 2"]:
        rig.undecided(f"the controls gave {controls}")
    try:
        with clerk.cursor().copy("COPY probe FROM STDIN") as copy:
            copy.write("max_weight\n")
    except psycopg.Error as error:
        rig.verdict(error.sqlstate != "0A000", f"the COPY gave {error.sqlstate}: {error}")
    rig.verdict(False, "the row was loaded")
