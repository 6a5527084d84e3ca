"""A pg_dumpall of every kind of object must load without an error, and the copy must give the same dump.

It is loaded as docs/databases.md says. The only errors are that the first role and the first database exist already.
"""

import difflib
import os
import subprocess

import rig

PG = os.environ.get("PG_BIN", "/usr/lib/postgresql/15/bin")
OF_THE_CLUSTER = """
CREATE ROLE staff; CREATE ROLE "Night Shift" NOINHERIT
CREATE USER boss CREATEROLE CREATEDB BYPASSRLS CONNECTION LIMIT 5 VALID UNTIL '2040-01-01'
CREATE USER ann IN ROLE staff VALID UNTIL 'infinity'; CREATE USER root SUPERUSER
GRANT pg_read_all_data, pg_monitor TO boss
SET ROLE boss; GRANT "Night Shift" TO ann WITH ADMIN OPTION; RESET ROLE
COMMENT ON ROLE staff IS 'it''s everyone'
ALTER ROLE ann SET search_path = "$user", books, "Odd Name"; ALTER ROLE ann SET statement_timeout = '5min'
ALTER ROLE ann SET role = staff; ALTER ROLE boss SET search_path = ''; ALTER ROLE boss SET datestyle = iso, dmy
ALTER ROLE boss SET app.tenant = 'a, b'; ALTER ROLE staff SET default_transaction_read_only = on
CREATE DATABASE "Sales East" OWNER boss; CREATE DATABASE closed; CREATE DATABASE postgres
ALTER DATABASE "Sales East" SET timezone = 'Asia/Tokyo'; ALTER DATABASE "Sales East" SET search_path = books, public
REVOKE ALL ON DATABASE "Sales East" FROM PUBLIC; GRANT CONNECT, CREATE ON DATABASE "Sales East" TO staff
COMMENT ON DATABASE "Sales East" IS 'east'; COMMENT ON DATABASE ledgerline IS 'first'
ALTER DATABASE ledgerline SET work_mem = '8MB'; REVOKE TEMP ON DATABASE ledgerline FROM PUBLIC
"""
OF_EACH_DATABASE = """
CREATE SCHEMA books AUTHORIZATION boss; GRANT USAGE ON SCHEMA books TO staff; COMMENT ON SCHEMA books IS 'b'
GRANT CREATE ON SCHEMA public TO ann; COMMENT ON SCHEMA public IS 'p'
ALTER DEFAULT PRIVILEGES FOR ROLE boss IN SCHEMA books GRANT SELECT ON TABLES TO staff
ALTER DEFAULT PRIVILEGES REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC; ALTER DEFAULT PRIVILEGES FOR ROLE ann GRANT USAGE ON SCHEMAS TO staff
ALTER DEFAULT PRIVILEGES GRANT USAGE ON SEQUENCES TO staff
CREATE SEQUENCE books.ticket AS int INCREMENT -2 MAXVALUE 100 CYCLE; SELECT setval('books.ticket', 50)
CREATE TABLE books.payer (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, name varchar(20) NOT NULL UNIQUE, tags text[], note jsonb)
CREATE TABLE books.payment (id serial, payer int REFERENCES books.payer ON DELETE CASCADE, day date, cents numeric(12, 2) CHECK (cents > 0)) PARTITION BY RANGE (day)
CREATE TABLE books.early PARTITION OF books.payment FOR VALUES FROM (MINVALUE) TO ('2027-01-01'); CREATE TABLE books.late PARTITION OF books.payment DEFAULT
CREATE TABLE public.rate (cents int) DISTRIBUTED REPLICATED; CREATE UNLOGGED TABLE public.scratch (n int) DISTRIBUTED RANDOMLY
CREATE TABLE public.scan (id int, day int) PARTITION BY RANGE (day) (START (0) END (3) EVERY (1), DEFAULT PARTITION other)
INSERT INTO books.payer (name, tags, note) VALUES (E'a\\tb', '{x,NULL}', '{"a": 1}'); INSERT INTO books.payment (payer, day, cents) VALUES (1, '2026-01-01', 1.5)
INSERT INTO public.rate VALUES (-1); ALTER TABLE public.rate ADD CONSTRAINT positive CHECK (cents > 0) NOT VALID
CREATE INDEX by_day ON books.payment (day); COMMENT ON COLUMN books.payer.name IS 'c'
CREATE FUNCTION books.twice(n int DEFAULT 1) RETURNS int LANGUAGE sql IMMUTABLE STRICT SECURITY DEFINER SET search_path = books AS 'SELECT 2 * n'
CREATE PROCEDURE books.close(INOUT n int) LANGUAGE plpgsql AS 'BEGIN n := n + 1; END'; ALTER PROCEDURE books.close OWNER TO boss
GRANT EXECUTE ON FUNCTION books.twice TO staff; COMMENT ON FUNCTION books.twice IS 'f'
CREATE VIEW books.big WITH (security_barrier) AS SELECT id, books.twice(payer) FROM books.payment; ALTER VIEW books.big OWNER TO boss
CREATE MATERIALIZED VIEW books.total AS SELECT sum(cents) FROM books.payment; CREATE MATERIALIZED VIEW books.unfilled AS SELECT 1 AS n WITH NO DATA
GRANT SELECT (name), UPDATE (note) ON books.payer TO staff; REVOKE DELETE ON books.payer FROM ledgerline
ALTER TABLE books.payer ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY
CREATE POLICY few ON books.payer AS RESTRICTIVE FOR UPDATE TO staff USING (id < 5) WITH CHECK (name <> current_user); COMMENT ON POLICY few ON books.payer IS 'p'
"""
EXPECTED = ['ERROR:  role "ledgerline" already exists', 'ERROR:  database "ledgerline" already exists']
WRITABLE = {**os.environ, "PGOPTIONS": "-c default_transaction_read_only=off"}


def dump(cluster):
    return subprocess.run([f"{PG}/pg_dumpall", "-d", cluster.dsn], capture_output=True, text=True, check=True).stdout


def run_each(db, statements):
    for line in statements.strip().splitlines():
        db.execute(line)


def lines_of(text):
    return [line for line in text.splitlines() if "restrict " not in line]


with rig.Cluster(hosts=2, segments_per_host=1) as old, rig.Cluster(hosts=2, segments_per_host=1, port=14000) as new:
    run_each(old.connect(), OF_THE_CLUSTER)
    for name in "ledgerline", "Sales East", "closed", "postgres":
        run_each(old.connect(dbname=name), OF_EACH_DATABASE)
    old.connect().execute("ALTER DATABASE closed SET default_transaction_read_only = on")
    first = dump(old)
    new.connect().execute("CREATE DATABASE postgres")
    loaded = subprocess.run([f"{PG}/psql", "-Xq", "-d", new.dsn], input=first, env=WRITABLE, capture_output=True, text=True)
    errors = [line for line in loaded.stderr.splitlines() if "error:" in line.lower() and line not in EXPECTED]
    differences = list(difflib.unified_diff(lines_of(first), lines_of(dump(new)), n=0))
    rig.verdict(errors or differences, "\n".join([f"psql gave {len(errors)} other errors", *errors, *differences]))
