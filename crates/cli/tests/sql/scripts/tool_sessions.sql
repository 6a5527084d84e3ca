-- What drivers, poolers and browsers send as they connect and look around.
SET TIME ZONE INTERVAL '+05:20' HOUR TO MINUTE;
SELECT current_setting('TimeZone'), timestamptz '2027-01-01 00:00Z'::text;
SET TIME ZONE INTERVAL '-08:00';
SHOW TimeZone;
SET TIME ZONE INTERVAL '04:30:06' HOUR TO MINUTE;
SHOW TimeZone;
SET TIME ZONE INTERVAL '-5' HOUR;
SHOW TimeZone;
SET TIME ZONE INTERVAL '+00:00' HOUR TO MINUTE;
SHOW TimeZone;
SET TIME ZONE INTERVAL '1 day';

CREATE TABLE spans (n int, span interval);
INSERT INTO spans VALUES (1, '0'), (2, '1 year 2 mons'), (3, '-1 year -2 mons'), (4, '3 days 4:05:06.7'), (5, '-3 days -4:05:06'), (6, '1 day -1 sec'),
    (7, '-1 mon 1 day -0.25 sec'), (8, '1 year 1 mon 1 day 1:01:01'), (9, '-10 sec'), (10, '100 hours'), (11, '-1 day 1 hour');
SET IntervalStyle = iso_8601;
SELECT n, span::text, ARRAY[span]::text, to_json(span)::text, concat(span), span::text::interval = span FROM spans ORDER BY n;
SELECT interval '-1 2:03'::text, extract(epoch FROM interval '-1 2:03'), extract(epoch FROM interval '-1 +2:03');
SET IntervalStyle = sql_standard;
SELECT n, span::text, ARRAY[span]::text, to_json(span)::text, concat(span), span::text::interval = span FROM spans ORDER BY n;
SELECT interval '-1 2:03'::text, extract(epoch FROM interval '-1 2:03'), extract(epoch FROM interval '-1 +2:03');
SET IntervalStyle = postgres_verbose;
SELECT n, span::text, ARRAY[span]::text, to_json(span)::text, concat(span), span::text::interval = span FROM spans ORDER BY n;
SELECT interval '-1 2:03'::text, extract(epoch FROM interval '-1 2:03'), extract(epoch FROM interval '-1 +2:03');
SET IntervalStyle = postgres;
SELECT n, span::text, ARRAY[span]::text, to_json(span)::text, concat(span), span::text::interval = span FROM spans ORDER BY n;
SELECT interval '-1 2:03'::text, extract(epoch FROM interval '-1 2:03'), extract(epoch FROM interval '-1 +2:03');
SET IntervalStyle = brief;

BEGIN ISOLATION LEVEL SERIALIZABLE, READ ONLY, DEFERRABLE;
SELECT count(*), current_setting('transaction_isolation') FROM spans;
DELETE FROM spans;
ROLLBACK;
SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL SERIALIZABLE, READ WRITE;
-- Two statements on a line are not tried as a view. None can be made here, nor with a user's `regproc`.
SHOW transaction_isolation; SELECT count(*), current_setting('transaction_isolation') FROM spans;
-- expect: 0A000
DELETE FROM spans;
RESET default_transaction_isolation;

CREATE SEQUENCE tickets;
SELECT nextval('tickets');
DISCARD PLANS;
SELECT currval('tickets');
DISCARD SEQUENCES;
SELECT currval('tickets');
CREATE TEMP TABLE draft (id serial);
CREATE TEMP VIEW drafts AS SELECT * FROM draft;
BEGIN;
DISCARD TEMP;
SELECT to_regclass('draft') IS NULL;
ROLLBACK;
SELECT * FROM drafts;
DISCARD TEMPORARY;
SELECT to_regclass('draft') IS NULL, to_regclass('drafts') IS NULL, to_regclass('draft_id_seq') IS NULL;

SELECT 'a'::information_schema.sql_identifier::text, 'b'::information_schema.character_data::text, 'YES'::information_schema.yes_or_no::text,
    3::information_schema.cardinal_number + 1, '2027-01-01 00:00:00.126Z'::information_schema.time_stamp::text;
SELECT '{int4,NULL,"character varying",25}'::regtype[]::text, ARRAY[23, 16]::oid[]::regtype[]::text[], ARRAY['spans'::regclass]::text;
SELECT '{spans}'::regclass[]::text, '{}'::regtype[]::text, ('{NULL,spans}'::regclass[])[2]::text;
-- A view keeps the objects that such an array named.
CREATE TABLE listed (n int);
CREATE VIEW listing AS SELECT '{listed}'::regclass[]::text AS classes, '{int4,listed}'::regtype[]::text AS types;
ALTER TABLE listed RENAME TO renamed;
CREATE TABLE listed (n int);
SELECT * FROM listing;
SELECT attname FROM pg_attribute WHERE attrelid = 'spans'::regclass AND attnum > 0 AND atttypid = ANY ('{interval,text}'::regtype[]);
SELECT '{nothing}'::regtype[];
CREATE FUNCTION pair(int, text) RETURNS int LANGUAGE sql AS 'SELECT 1';
BEGIN; SELECT proargtypes::regtype[]::text, (proargtypes::regtype[])[0]::text FROM pg_proc WHERE oid = 'pair'::regproc;
COMMIT;

CREATE UNIQUE INDEX by_span ON spans (span, n);
SELECT attname, attnum, atttypid::int FROM pg_attribute WHERE attrelid = 'by_span'::regclass ORDER BY attnum;
SELECT setting FROM pg_show_all_settings() WHERE name = 'bytea_output';
GRANT SELECT, UPDATE ON spans TO PUBLIC;
SELECT privilege_type, is_grantable, grantor = relowner FROM pg_class, aclexplode(relacl) WHERE oid = 'spans'::regclass AND grantee = 0 ORDER BY 1;

CREATE TABLE seen AS SELECT attnum, xmin::text AS version, pg_current_snapshot()::text AS snapshot FROM pg_attribute WHERE attrelid = 'spans'::regclass AND attnum > 0;
ALTER TABLE spans RENAME span TO length;
SELECT attname, a.xmin::text = version, pg_current_snapshot()::text = snapshot FROM pg_attribute a JOIN seen USING (attnum) WHERE attrelid = 'spans'::regclass ORDER BY 1;
