-- Ownership and grants. Roles belong to the whole cluster, so these are all named p_.
CREATE ROLE p_loader;
CREATE ROLE p_ann;
CREATE ROLE p_bob;
CREATE SCHEMA p_books AUTHORIZATION p_loader;
CREATE SCHEMA AUTHORIZATION p_ann;
SET ROLE p_loader;
CREATE TABLE p_books.pay (id int, amount int CHECK (amount >= 0));
INSERT INTO p_books.pay VALUES (1, 10), (2, 20);
CREATE VIEW p_books.ids AS SELECT id, current_user::text AS reader FROM p_books.pay;
-- A new role can create nothing that lasts.
CREATE SCHEMA p_other;
CREATE TABLE public.p_t (n int);
CREATE TABLE t (n int);
SELECT current_schema IS NULL;

-- Without USAGE on the schema, nothing in it can be named.
SET ROLE p_ann;
SELECT * FROM p_books.pay;
SELECT * FROM p_books.missing;
DROP TABLE IF EXISTS p_books.missing;
CREATE VIEW p_ann.v AS SELECT * FROM p_books.pay;
SET search_path = p_books, "$user";
SELECT * FROM pay;
SELECT current_schema::text;
GRANT USAGE ON SCHEMA p_books TO p_ann;
SET ROLE p_loader;
GRANT USAGE ON SCHEMA p_books TO PUBLIC;
SET ROLE p_ann;
SELECT current_schema::text;

-- Every way to the rows needs SELECT.
SELECT * FROM pay;
SELECT count(*) FROM pay;
SELECT missing FROM pay;
TABLE pay;
SELECT 1 WHERE EXISTS (SELECT FROM pay);
SELECT (SELECT max(amount) FROM pay);
WITH w AS (SELECT * FROM pay) SELECT * FROM w;
SELECT 1 UNION SELECT id FROM pay;
SELECT * FROM (VALUES (1)) v (n), LATERAL (SELECT * FROM pay WHERE id = n) l;
SELECT * FROM ids;
EXPLAIN SELECT * FROM pay;
EXPLAIN ANALYZE SELECT * FROM pay;
COPY pay TO STDOUT;
COPY (SELECT * FROM pay) TO STDOUT;
DECLARE c CURSOR WITH HOLD FOR SELECT * FROM pay;
CREATE TABLE p_ann.mine AS SELECT * FROM pay;
SELECT * INTO TEMP mine FROM pay;
CREATE TABLE p_ann.mine (LIKE pay);
PREPARE peek AS SELECT * FROM pay;
EXECUTE peek;
CREATE VIEW p_ann.v AS SELECT * FROM pay;
SELECT * FROM p_ann.v;
CREATE TABLE p_ann.mine (n int);
INSERT INTO mine SELECT amount FROM pay;
UPDATE mine SET n = amount FROM pay;
DELETE FROM mine USING pay;
INSERT INTO mine VALUES (1) RETURNING (SELECT max(amount) FROM pay);

-- Nor can anything else be done to another's table.
INSERT INTO pay VALUES (3, 30);
COPY pay FROM STDIN;
UPDATE pay SET amount = 0;
DELETE FROM pay;
TRUNCATE pay;
DROP TABLE pay;
DROP VIEW ids;
DROP SCHEMA p_books CASCADE;
ALTER TABLE pay ADD COLUMN n int;
ALTER TABLE pay RENAME TO wages;
ALTER TABLE pay SET SCHEMA p_ann;
ALTER TABLE pay OWNER TO p_ann;
ALTER VIEW ids OWNER TO p_ann;
ALTER SCHEMA p_books OWNER TO p_ann;
CREATE OR REPLACE VIEW ids AS SELECT amount AS id, ''::text AS reader FROM pay;
CREATE TABLE p_books.t (n int);
ALTER TABLE mine SET SCHEMA p_books;
GRANT SELECT ON pay TO p_ann;
ANALYZE pay;
VACUUM pay;
BEGIN;
LOCK TABLE pay IN ACCESS SHARE MODE;
ROLLBACK;
COPY mine FROM '/etc/passwd';
COPY mine TO '/tmp/mine';
COPY mine FROM PROGRAM 'true';
-- expect: 42501
SET ledgerline.force_spill = on;
-- expect: 42501
RESET ledgerline.motion_buffer_bytes;
-- expect: 42501
ALTER ROLE p_ann SET ledgerline.broadcast = off;

-- A view reads with its owner's rights, whoever reads it.
SET ROLE p_loader;
GRANT SELECT ON ids TO p_ann;
SET ROLE p_ann;
SELECT * FROM ids;
SELECT * FROM ids JOIN pay USING (id);
CREATE VIEW p_ann.passed_on AS SELECT * FROM ids;
GRANT SELECT ON v, passed_on TO p_bob;
GRANT USAGE ON SCHEMA p_ann TO p_bob;
GRANT SELECT ON ids TO p_bob;
SET ROLE p_bob;
SELECT * FROM p_ann.passed_on;
SELECT * FROM ids;
RESET ROLE;
SELECT * FROM p_ann.v;
REVOKE SELECT ON ids FROM p_ann;
SELECT * FROM p_ann.passed_on;

-- A write that reads its target needs SELECT as well.
GRANT INSERT, UPDATE, DELETE ON TABLE pay TO p_bob;
SET ROLE p_bob;
INSERT INTO pay VALUES (3, 30);
INSERT INTO pay VALUES (4, 40) RETURNING 'done';
INSERT INTO pay VALUES (5, 50) RETURNING id;
INSERT INTO pay VALUES (5, 50) RETURNING *;
UPDATE pay SET amount = 7;
UPDATE pay SET amount = n FROM (VALUES (8)) v (n) WHERE n > 0 RETURNING n;
UPDATE pay SET amount = amount + 1;
UPDATE pay SET amount = 7 WHERE id = 1;
UPDATE pay p SET amount = (SELECT p.id);
UPDATE pay SET (id, amount) = (1, id);
UPDATE pay SET amount = 7 RETURNING id;
UPDATE pay SET amount = 7 RETURNING pay.*;
DELETE FROM pay WHERE amount > 5;
DELETE FROM pay WHERE EXISTS (SELECT pay.*);
DELETE FROM pay WHERE EXISTS (SELECT 1 WHERE pay.amount > 5);
DELETE FROM pay RETURNING *;
DELETE FROM pay WHERE false;
-- expect: 42501
DELETE FROM pay WHERE gp_segment_id = 0;
TRUNCATE pay;
BEGIN;
LOCK TABLE pay;
ROLLBACK;

-- A prepared statement is checked each time that it runs.
RESET ROLE;
GRANT SELECT ON ALL TABLES IN SCHEMA p_books TO p_ann;
SET ROLE p_ann;
EXECUTE peek;
SELECT * FROM v;
BEGIN;
LOCK TABLE pay IN ACCESS SHARE MODE;
LOCK TABLE pay IN ROW EXCLUSIVE MODE;
ROLLBACK;
RESET ROLE;
REVOKE ALL ON ALL TABLES IN SCHEMA p_books FROM p_ann;
SET ROLE p_ann;
EXECUTE peek;

-- Grants are transactional, and outlast a rename and a TRUNCATE but not a DROP.
RESET ROLE;
BEGIN;
GRANT SELECT ON pay TO p_ann;
SET LOCAL ROLE p_ann;
SELECT count(*) FROM pay;
ROLLBACK;
SET ROLE p_ann;
SELECT count(*) FROM pay;
SET ROLE p_loader;
CREATE TABLE nightly (n int);
GRANT SELECT ON nightly TO PUBLIC;
TRUNCATE nightly;
ALTER TABLE nightly RENAME TO daily;
SET ROLE p_ann;
SELECT * FROM daily;
SET ROLE p_loader;
DROP TABLE daily;
CREATE TABLE daily (n int);
SET ROLE p_ann;
SELECT * FROM daily;

-- Default privileges apply to what one role makes from now on.
ALTER DEFAULT PRIVILEGES FOR ROLE p_loader GRANT SELECT ON TABLES TO p_ann;
SET ROLE p_loader;
ALTER DEFAULT PRIVILEGES IN SCHEMA p_books GRANT SELECT ON TABLES TO p_ann;
ALTER DEFAULT PRIVILEGES GRANT INSERT ON TABLES TO p_ann;
ALTER DEFAULT PRIVILEGES IN SCHEMA p_books REVOKE INSERT ON TABLES FROM p_ann;
ALTER DEFAULT PRIVILEGES IN SCHEMA p_books GRANT USAGE ON SCHEMAS TO p_ann;
CREATE TABLE rebuilt AS SELECT 1 AS n;
RESET ROLE;
CREATE TABLE by_another (n int);
SET ROLE p_ann;
INSERT INTO rebuilt VALUES (2);
SELECT * FROM rebuilt;
DELETE FROM rebuilt;
SELECT * FROM daily;
SELECT * FROM by_another;

-- An owner may revoke its own privileges, and drop anything in its schema.
SET ROLE p_loader;
REVOKE SELECT ON rebuilt FROM p_loader;
SELECT * FROM rebuilt;
GRANT ALL PRIVILEGES ON rebuilt TO CURRENT_USER;
SELECT * FROM rebuilt;
SELECT * FROM by_another;
DROP TABLE by_another;

-- An object can be given only to a role that one could become, and that could have made it.
ALTER TABLE rebuilt OWNER TO p_bob;
RESET ROLE;
GRANT p_bob TO p_loader;
SET ROLE p_loader;
ALTER TABLE rebuilt OWNER TO p_bob;
GRANT CREATE ON SCHEMA p_books TO p_bob;
ALTER TABLE rebuilt OWNER TO p_bob;
RESET ROLE;
REVOKE p_bob FROM p_loader;
SET ROLE p_loader;
SELECT * FROM rebuilt;
SET ROLE p_bob;
SELECT * FROM rebuilt;
SET ROLE p_ann;
SELECT * FROM rebuilt;

-- A log of rejected rows is a table like any other, and cannot be planted to catch another's rows.
-- expect: 42501
COPY rebuilt FROM STDIN LOG ERRORS SEGMENT REJECT LIMIT 5;
-- expect: 42501
COPY mine FROM STDIN LOG ERRORS INTO p_books.t SEGMENT REJECT LIMIT 5;
SET ROLE p_bob;
CREATE TABLE daily_errors (n int);
RESET ROLE;
-- expect: 42501
COPY daily FROM STDIN LOG ERRORS SEGMENT REJECT LIMIT 5;

-- The database.
SET ROLE p_bob;
CREATE TEMP TABLE scratch AS SELECT 1 AS n;
SELECT * FROM pg_temp.scratch;
SET ROLE p_ann;
SELECT * FROM scratch;
RESET ROLE;
DROP TABLE scratch;
GRANT CREATE, CONNECT, TEMP ON DATABASE ledgerline TO p_bob;
GRANT CONNECT ON DATABASE elsewhere TO p_bob;
SELECT has_database_privilege('elsewhere', 'CONNECT');
COMMENT ON DATABASE elsewhere IS 'of another database';
SELECT count(*) FROM pg_shdescription WHERE description = 'of another database';
SET ROLE p_bob;
CREATE SCHEMA p_bobs;
CREATE SCHEMA p_framed AUTHORIZATION p_ann;
RESET ROLE;
ALTER SCHEMA p_bobs OWNER TO p_ann;
SET ROLE p_bob;
CREATE TABLE p_bobs.t (n int);

-- The predefined roles.
RESET ROLE;
CREATE ROLE p_auditor IN ROLE pg_read_all_data;
SET ROLE p_auditor;
SELECT * FROM p_ann.mine;
DELETE FROM p_ann.mine;
RESET ROLE;

-- Mistakes.
GRANT USAGE ON pay TO p_ann;
GRANT SELECT ON SCHEMA p_books TO p_ann;
GRANT EVERYTHING ON pay TO p_ann;
GRANT SELECT ON missing TO p_ann;
GRANT SELECT ON pay TO p_nobody;
GRANT USAGE ON SCHEMA missing TO p_ann;
ALTER TABLE pay OWNER TO p_nobody;
-- expect: 0A000
GRANT SELECT ON pay TO p_ann WITH GRANT OPTION;

-- A role can be dropped only when nothing names it.
DROP ROLE p_bob;
SET ROLE p_ann;
REASSIGN OWNED BY p_bob TO p_ann;
REASSIGN OWNED BY p_ann TO p_bob;
DROP OWNED BY p_bob;
RESET ROLE;
REASSIGN OWNED BY p_bob TO p_loader;
DROP ROLE p_bob;
DROP OWNED BY p_bob;
DROP ROLE p_bob;
SET ROLE p_loader;
SELECT * FROM rebuilt;
RESET ROLE;
DROP OWNED BY p_loader;
DROP OWNED BY p_loader CASCADE;
SELECT * FROM p_ann.v;
DROP OWNED BY p_ann;
DROP OWNED BY ledgerline;
DROP ROLE p_loader, p_ann, p_auditor;
