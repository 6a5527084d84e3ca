-- Roles and membership. Roles belong to the whole cluster, so these are all named r_.
CREATE ROLE r_readers;
CREATE GROUP r_staff IN ROLE r_readers;
CREATE USER r_ann WITH PASSWORD 'secret' CONNECTION LIMIT 5 VALID UNTIL '2100-01-01' IN ROLE r_staff;
CREATE ROLE r_bob LOGIN NOINHERIT NOSUPERUSER NOCREATEDB NOREPLICATION ENCRYPTED PASSWORD 'secret' IN GROUP r_staff;
CREATE ROLE r_clerk CREATEROLE;
CREATE ROLE r_root SUPERUSER;
CREATE TABLE t AS SELECT 1 AS n;
GRANT USAGE ON SCHEMA script_roles TO PUBLIC;
GRANT SELECT ON t TO GROUP r_readers;

CREATE ROLE r_ann;
CREATE ROLE pg_mine;
CREATE ROLE public;
CREATE ROLE r_x LOGIN NOLOGIN;
CREATE ROLE r_x PASSWORD secret;
CREATE ROLE r_x CONNECTION LIMIT -2;
CREATE ROLE r_x VALID UNTIL 'soon';
CREATE ROLE r_x IN ROLE r_nobody;
ALTER ROLE r_nobody LOGIN;
ALTER ROLE pg_monitor LOGIN;
ALTER ROLE r_ann VALID UNTIL 'infinity';
ALTER ROLE r_ann RENAME TO r_bob;
DROP ROLE r_nobody;
DROP ROLE IF EXISTS r_nobody;
DROP ROLE pg_monitor;
DROP ROLE ledgerline;
GRANT r_ann TO r_readers;
GRANT r_ann TO r_ann;
GRANT r_staff TO r_ann;
GRANT r_staff TO PUBLIC;
REVOKE r_clerk FROM r_ann;
SET ROLE r_nobody;
SHOW password_encryption;
-- expect: 0A000
CREATE ROLE r_x PASSWORD 'md5aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa';
-- expect: 42501
ALTER ROLE ledgerline NOSUPERUSER;

-- Privileges are inherited through a chain of roles, unless a link is NOINHERIT.
SET SESSION AUTHORIZATION r_ann;
SELECT current_user::text, session_user::text, current_setting('role'), current_setting('is_superuser');
SELECT * FROM t;
SET SESSION AUTHORIZATION r_bob;
SELECT * FROM t;
SET ROLE r_readers;
SELECT current_user::text, current_role::text, user::text, session_user::text;
SHOW role;
SHOW session_authorization;
SELECT * FROM t;
SET ROLE r_staff;
SET ROLE r_ann;
SET role = ledgerline;
RESET ALL;
SELECT current_user::text;
SET ROLE NONE;
SELECT current_user::text;

-- SET ROLE is undone like any other setting.
BEGIN;
SET ROLE r_staff;
SAVEPOINT s;
SET LOCAL ROLE r_readers;
SELECT current_user::text;
ROLLBACK TO s;
SELECT current_user::text;
ROLLBACK;
SELECT current_user::text;
BEGIN;
SET ROLE r_staff;
SET LOCAL ROLE r_readers;
COMMIT;
SELECT current_user::text;
RESET ROLE;

-- An ordinary role may change its own password and settings, and nothing else.
ALTER ROLE r_bob PASSWORD 'another';
ALTER USER CURRENT_USER PASSWORD NULL;
ALTER ROLE r_bob SET statement_timeout = '1min';
ALTER ROLE r_bob SET statement_timeout = 'soon';
ALTER ROLE r_bob RESET ALL;
ALTER ROLE r_bob PASSWORD 'another' VALID UNTIL 'infinity';
ALTER ROLE r_bob INHERIT;
ALTER ROLE r_bob SUPERUSER;
ALTER ROLE r_bob CREATEROLE;
ALTER ROLE r_bob CONNECTION LIMIT -1;
ALTER ROLE r_ann PASSWORD 'mine';
ALTER ROLE r_ann SET search_path = trap;
ALTER ROLE r_ann RENAME TO r_anne;
CREATE ROLE r_x;
DROP ROLE r_ann;
GRANT r_ann TO r_bob;
GRANT r_bob TO r_ann;
GRANT r_staff TO r_clerk;
GRANT pg_read_server_files TO r_bob;
REVOKE r_staff FROM r_ann;

-- ADMIN OPTION.
RESET SESSION AUTHORIZATION;
GRANT r_staff TO r_bob WITH ADMIN OPTION;
SET SESSION AUTHORIZATION r_bob;
REVOKE r_staff FROM r_ann;
GRANT r_readers TO r_ann;
SET SESSION AUTHORIZATION r_ann;
SELECT * FROM t;
SET SESSION AUTHORIZATION DEFAULT;
REVOKE ADMIN OPTION FOR r_staff FROM r_bob;
SET SESSION AUTHORIZATION r_bob;
GRANT r_staff TO r_ann;
SET ROLE r_staff;

-- CREATEROLE stops short of superusers.
SET SESSION AUTHORIZATION r_clerk;
CREATE ROLE r_team ROLE r_ann ADMIN r_bob;
ALTER ROLE r_team RENAME TO r_crew;
ALTER ROLE r_ann PASSWORD 'reset';
GRANT r_staff TO r_crew;
CREATE ROLE r_x SUPERUSER;
CREATE ROLE r_x IN ROLE r_root;
ALTER ROLE r_clerk SUPERUSER;
ALTER ROLE r_root PASSWORD 'mine';
ALTER ROLE r_root SET search_path = trap;
ALTER ROLE r_root RENAME TO r_x;
ALTER ROLE r_clerk RENAME TO r_x;
GRANT r_root TO r_clerk;
DROP ROLE r_root;
DROP ROLE r_clerk;
SET SESSION AUTHORIZATION r_ann;
SELECT * FROM t;

-- SUPERUSER is not inherited, and a dropped group's members lose what it had.
RESET SESSION AUTHORIZATION;
GRANT r_root TO r_ann;
DROP ROLE r_crew;
CREATE ROLE r_crew IN ROLE r_staff;
SET SESSION AUTHORIZATION r_ann;
SELECT * FROM t;
SET ROLE r_root;
SHOW is_superuser;
SELECT * FROM t;
DISCARD ALL;
SELECT current_user::text, session_user::text;

BEGIN;
CREATE ROLE r_brief;
DROP ROLE r_bob;
ROLLBACK;
SET ROLE r_brief;
BEGIN READ ONLY;
CREATE ROLE r_x;
ROLLBACK;
DROP ROLE r_readers;
DROP TABLE t;
DROP USER r_readers, r_staff, r_ann, r_bob, r_clerk, r_root, r_crew;
