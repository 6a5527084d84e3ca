-- A read-only transaction becomes writable only before its first query, and outside any savepoint.
CREATE TABLE kept (n int);
CREATE TEMP TABLE scratch (n int);
BEGIN READ ONLY;
SELECT 1;
SET TRANSACTION READ WRITE;
ROLLBACK;
BEGIN READ ONLY;
SELECT 1;
SET transaction_read_only = off;
ROLLBACK;
BEGIN READ ONLY;
SAVEPOINT a;
SET TRANSACTION READ WRITE;
ROLLBACK;
BEGIN READ ONLY;
SET TRANSACTION READ WRITE;
INSERT INTO kept VALUES (1);
COMMIT;
BEGIN;
SAVEPOINT a;
SET TRANSACTION ISOLATION LEVEL REPEATABLE READ;
ROLLBACK;

-- READ ONLY ends with the savepoint in which it was set.
BEGIN;
SAVEPOINT a;
SET TRANSACTION READ ONLY;
ROLLBACK TO a;
SHOW transaction_read_only;
SET TRANSACTION READ ONLY;
RELEASE a;
SHOW transaction_read_only;
ROLLBACK;

-- It may change the rows of temporary tables, and nothing else.
BEGIN READ ONLY;
INSERT INTO scratch SELECT n FROM kept;
UPDATE scratch SET n = n + 1;
COMMIT;
TABLE scratch;
BEGIN READ ONLY;
CREATE TEMP TABLE another AS SELECT 1;
ROLLBACK;
BEGIN READ ONLY;
DELETE FROM kept USING scratch;
ROLLBACK;

-- current_setting sees what set_config did earlier in the statement.
SET app.step = 'a';
SELECT current_setting('app.step') AS before, set_config('app.step', 'b', false), current_setting('app.step') AS after;
SELECT set_config('app.step', current_setting('app.step') || 'c', false) || current_setting('app.step');
SELECT set_config('app.fresh', 'x', true), current_setting('app.fresh');
SELECT current_setting('app.step'), x FROM (SELECT set_config('app.step', 'd', false) AS x) s;
WITH step AS (SELECT set_config('app.step', current_setting('app.step') || 'e', false) AS x) SELECT x FROM step, kept;
SELECT set_config('app.other', n::text, false), current_setting('app.step') FROM kept;
-- expect: 0A000
SELECT set_config('app.step', n::text, false), current_setting('app.step') FROM kept;
SET app."not a name" = 1;

-- Names have the type name.
SELECT pg_typeof(current_user), pg_typeof(session_user), pg_typeof(current_database()), current_schema;
BEGIN;
SET LOCAL search_path = nowhere, pg_catalog;
SELECT current_schema;
ROLLBACK;

-- A prepared statement keeps its columns.
PREPARE everything AS SELECT * FROM kept;
ALTER TABLE kept ADD m int;
EXECUTE everything;
