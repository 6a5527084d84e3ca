-- The system relations are relations like any other, and show a transaction its own changes.
CREATE TABLE parcel (id bigint NOT NULL, kg numeric(6,2) DEFAULT 1.5, route varchar(20), sent timestamptz(3), gone int, n smallint CHECK (n > 0), tags text[], at time(0), code char(2), r real, span interval, total numeric, day date) DISTRIBUTED BY (id);
ALTER TABLE parcel DROP COLUMN gone;
CREATE VIEW light AS SELECT id, kg, kg + 1 AS more, route::varchar(5), sent, 'x' AS mark FROM parcel;
SELECT relname, relkind, relnatts, relchecks, relhasrules, relpersistence, relacl IS NULL, pg_get_userbyid(relowner), pg_table_is_visible(oid), oid::regclass FROM pg_class WHERE relnamespace = 'script_catalogs'::regnamespace ORDER BY 1;
SELECT attrelid::regclass::text, attname, attnum, atttypid, atttypid::regtype, atttypmod, format_type(atttypid, atttypmod), attlen, attndims, attbyval, attalign, attstorage, attnotnull, atthasdef, attcollation FROM pg_attribute WHERE attrelid IN ('parcel'::regclass, 'light'::regclass) AND attnum > 0 AND NOT attisdropped ORDER BY 1, 3;
SELECT * FROM information_schema.columns WHERE table_schema = 'script_catalogs' AND table_name = 'parcel' ORDER BY ordinal_position;
SELECT * FROM information_schema.tables WHERE table_schema = 'script_catalogs' AND table_type = 'BASE TABLE';
SELECT * FROM information_schema.view_table_usage WHERE view_schema = 'script_catalogs';
SELECT * FROM information_schema.constraint_column_usage WHERE table_schema = 'script_catalogs';
SELECT constraint_type, check_clause FROM information_schema.table_constraints JOIN information_schema.check_constraints USING (constraint_schema, constraint_name) WHERE table_schema = 'script_catalogs';
SELECT conname, contype, conkey, pg_get_constraintdef(oid), pg_get_constraintdef(oid, true) FROM pg_constraint WHERE conrelid = 'parcel'::regclass;
SELECT adnum, pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'parcel'::regclass;
SELECT attname FROM pg_attribute WHERE attrelid::int8 = 'parcel'::regclass::int8 AND attname::text IN ('kg', 'day', NULL) AND attnum IN (2.0, 13) AND attnum::text IN ('2', '3');
SELECT * FROM pg_tables WHERE schemaname = current_schema;
SELECT DISTINCT r.ev_class::regclass, d.refobjid::regclass FROM pg_rewrite r JOIN pg_depend d ON d.objid = r.oid AND d.classid = 'pg_rewrite'::regclass WHERE d.deptype = 'n' AND d.refobjid = 'parcel'::regclass;
BEGIN;
CREATE TABLE fleeting (a int);
ALTER TABLE parcel RENAME TO packet;
SELECT tablename FROM pg_tables WHERE schemaname = 'script_catalogs' ORDER BY 1;
SELECT pg_get_viewdef('light') ~ 'FROM packet';
ROLLBACK;
SELECT tablename, to_regclass('fleeting') FROM pg_tables WHERE schemaname = 'script_catalogs';

-- Types.
SELECT oid, typname, typlen, typbyval, typtype, typcategory, typispreferred, typelem, typarray, typinput::text, typreceive::text, typalign, typstorage, typcollation, format_type(oid, NULL), format_type(oid, -1) FROM pg_type WHERE typname ~ '^_?(bool|bytea|char|name|int[248]|regproc|text|oid|json|float[48]|bpchar|varchar|date|time|timestamp|timestamptz|interval|numeric|regclass|uuid)$' ORDER BY 1;
SELECT typname FROM pg_type WHERE typinput = 'pg_catalog.array_in'::regproc AND typelem = 'integer'::regtype;
SELECT format_type(99999, NULL), format_type(0, NULL), format_type(NULL, 1), format_type(1015, 24), format_type(1185, 3), format_type(1700, 655366);
SELECT 'int'::regtype, 'varchar(3)[]'::regtype, '"char"'::regtype, 0::regtype, to_regtype('nothing'), 'md5(text)'::regprocedure;

-- Names.
CREATE TABLE "Mixed.Case" (a int);
CREATE TABLE "order" (a int);
SELECT '"Mixed.Case"'::regclass, ' SCRIPT_catalogs . order '::regclass, 'pg_catalog.pg_class'::regclass::oid, 'information_schema.tables'::regclass, 4000000000::regclass;
SELECT to_regclass('nowhere.t'), to_regclass('Mixed'), to_regnamespace('public'), to_regrole('ledgerline'), current_schemas(false), current_schemas(true);
SELECT 'nothing'::regclass;
SELECT 'a b'::regclass;
SELECT 'nowhere.t'::regclass;
CREATE TEMP TABLE "order" (b int);
SELECT relpersistence, pg_table_is_visible(oid), oid::regclass, relnamespace = pg_my_temp_schema() FROM pg_class WHERE oid IN ('order'::regclass, 'script_catalogs.order'::regclass) ORDER BY 1;
SELECT has_table_privilege('parcel', 'select'), has_table_privilege(1::oid, 'select') IS NOT FALSE, has_column_privilege('parcel', 'kg', 'update'), has_schema_privilege('public', 'pg_catalog', 'usage'), has_table_privilege('public', 'pg_class', 'select'), has_table_privilege('public', 'parcel', 'select');
SELECT has_table_privilege('parcel', 'fly');
SELECT has_table_privilege('nobody', 'parcel', 'select');

-- They mix with tables, whose rows are on the segments.
CREATE TABLE watched (name text, id oid, ty oid, weight int) DISTRIBUTED BY (weight);
INSERT INTO watched SELECT relname, c.oid, atttypid, attnum FROM pg_class c JOIN pg_attribute ON attrelid = c.oid WHERE relnamespace = 'script_catalogs'::regnamespace AND relname IN ('parcel', 'light') AND attnum > 0 AND NOT attisdropped;
SELECT name, id::regclass, format_type(ty, NULL) FROM watched WHERE pg_table_is_visible(id) AND weight < 3;
SELECT format_type(ty, NULL), count(*) FROM watched GROUP BY 1 ORDER BY format_type(ty, NULL);
SELECT name, max(format_type(ty, NULL)), count(*) FILTER (WHERE has_table_privilege(id, 'select')) FROM watched GROUP BY name;
SELECT weight, rank() OVER (PARTITION BY name ORDER BY format_type(ty, NULL)) FROM watched;
SELECT name, weight FROM watched ORDER BY format_type(ty, NULL), name, weight LIMIT 4;
SELECT count(*) FROM watched a JOIN watched b ON format_type(a.ty, NULL) = format_type(b.ty, NULL) AND a.name::regclass <> b.id;
SELECT count(*) FROM watched a LEFT JOIN watched b ON a.weight = b.weight AND format_type(a.ty, b.weight * 0 - 1) = 'bigint';
SELECT w.name, c.relkind, count(*) FROM watched w JOIN pg_class c ON c.oid = w.name::regclass GROUP BY 1, 2;
SELECT name FROM watched WHERE weight = 1 AND EXISTS (SELECT 1 FROM pg_views WHERE viewname = name AND schemaname = 'script_catalogs');
UPDATE watched SET name = format_type(ty, NULL) WHERE id::regclass::text = 'light';
DELETE FROM watched WHERE id NOT IN (SELECT oid FROM pg_class WHERE relkind = 'v');
UPDATE ledgerline.script_catalogs.watched SET ty = 0 WHERE ledgerline.script_catalogs.watched.weight = 1;
SELECT name, ledgerline.script_catalogs.watched.weight FROM watched;
CREATE VIEW own_tables AS SELECT relname, pg_get_userbyid(relowner) FROM pg_class WHERE relnamespace = 'script_catalogs'::regnamespace;
SELECT * FROM own_tables;
CREATE TABLE inventory AS SELECT table_name, column_name FROM information_schema.columns WHERE table_schema = 'script_catalogs';
SELECT table_name, count(*) FROM inventory GROUP BY 1;
-- expect: 0A000
DELETE FROM pg_class;
-- expect: 42501
DROP TABLE pg_catalog.pg_class;

-- Comments go when their subjects do.
COMMENT ON TABLE parcel IS 'boxes';
COMMENT ON COLUMN parcel.total IS 'sum';
COMMENT ON COLUMN script_catalogs.light.kg IS $$so light$$;
COMMENT ON CONSTRAINT parcel_n_check ON parcel IS 'positive';
COMMENT ON TABLE light IS 'wrong';
COMMENT ON COLUMN parcel.nothing IS 'wrong';
COMMENT ON CONSTRAINT nothing ON parcel IS 'wrong';
SELECT obj_description('parcel'::regclass, 'pg_class'), obj_description('parcel'::regclass, 'pg_type'), col_description('parcel'::regclass, 12), col_description('light'::regclass, 2), (SELECT obj_description(oid, 'pg_constraint') FROM pg_constraint WHERE conrelid = 'parcel'::regclass);
ALTER TABLE parcel DROP COLUMN total;
TRUNCATE parcel;
COMMENT ON COLUMN light.kg IS NULL;
SELECT objoid::regclass, classoid::regclass, objsubid, description FROM pg_description WHERE objoid IN ('parcel'::regclass, 'light'::regclass);

-- Settings.
SELECT set_config('statement_timeout', '200s', false), set_config('app.tenant', 'kestrel', true);
SELECT name, setting, unit, vartype, context, source, current_setting(name) FROM pg_settings WHERE name = 'statement_timeout';
SELECT set_config('TimeZone', 'Asia/Tokyo', false) WHERE false;
SELECT timestamptz '2025-01-01 00:00+00', current_setting('app.nothing', true), current_setting('transaction_isolation');
BEGIN;
SELECT set_config(name, 'Asia/Tokyo', false) FROM pg_settings WHERE name = 'TimeZone';
SELECT timestamptz '2025-01-01 00:00+00';
ROLLBACK;
SHOW TimeZone;
SELECT set_config('no_such_thing', '1', false);
SELECT current_setting('no_such_thing');
SELECT pg_size_pretty(n), pg_size_pretty(-n), pg_size_pretty(n + 0.5) FROM (VALUES (0), (10239), (10240), (10485247), (10485248), (5000000000000), (9000000000000000000)) sizes (n);
