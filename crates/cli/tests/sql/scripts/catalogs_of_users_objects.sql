-- A dropped column keeps its place in pg_attribute.
CREATE TABLE crate (a int, gone text NOT NULL, b int, last_gone int DEFAULT 1) DISTRIBUTED BY (a);
ALTER TABLE crate DROP COLUMN gone, DROP COLUMN last_gone;
ALTER TABLE crate ADD COLUMN is_full bool DEFAULT true, ADD COLUMN label text DEFAULT 'a b', ADD COLUMN sizes int[] DEFAULT '{1,2}';
SELECT attnum, attname, atttypid, attisdropped, attnotnull, atthasdef, attstattarget, atthasmissing, attmissingval FROM pg_attribute WHERE attrelid = 'crate'::regclass AND attnum > 0 ORDER BY attnum;
SELECT attname, has_column_privilege(attrelid, attname, 'select') FROM pg_attribute WHERE attrelid = 'crate'::regclass AND attnum > 0;
SELECT has_column_privilege('crate', '........pg.dropped.1........', 'select');

-- Each table and view has a row type, and an array of it.
CREATE VIEW "Full Crate" AS SELECT a FROM crate;
CREATE TABLE _pallet (a int);
CREATE TABLE pallet (a int);
CREATE TABLE regrole (a int);
SELECT typname, typtype, typcategory, typlen, typalign, typstorage, typrelid::regclass, typelem::regtype, typarray::regtype, typinput::text, typreceive::text, format_type(oid, NULL), pg_get_userbyid(typowner) FROM pg_type WHERE typnamespace = current_schema::regnamespace AND typname ~* 'crate';
SELECT relname, reltype::regtype, pg_type_is_visible(reltype) FROM pg_class WHERE relnamespace = current_schema::regnamespace;
SELECT count(*), count(DISTINCT typname), count(DISTINCT oid) FROM pg_type WHERE typnamespace = current_schema::regnamespace;
SELECT 'crate'::regtype, '"Full Crate"[]'::regtype, to_regtype('no_crate');

-- The catalogs' own types.
GRANT SELECT ON crate TO PUBLIC;
SELECT relacl, relacl[1], relacl::text[], relacl::text, array_to_string(relacl, ' '), relpartbound FROM pg_class WHERE oid = 'crate'::regclass;
SELECT unnest(relacl)::text FROM pg_class WHERE oid = 'crate'::regclass;
SELECT relfrozenxid, relminmxid, relfrozenxid = 0, relfrozenxid <> '0', relfrozenxid = relminmxid, relfrozenxid::text FROM pg_class WHERE oid = '"Full Crate"'::regclass;
SELECT relfrozenxid < relminmxid FROM pg_class;
SELECT pg_typeof(adbin), pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'crate'::regclass AND adnum = 5;
SELECT pg_typeof(pg_current_xact_id()), pg_typeof(txid_current()), '7'::xid8 < '10'::xid8, pg_xact_status('1'), pg_xact_status('0');
-- expect: 0A000
SELECT age(relfrozenxid) FROM pg_class;
-- expect: 0A000
SELECT '010'::xid8;
SELECT 'crate'::regclass UNION ALL SELECT 'pallet'::regclass::oid;

-- Functions check what they are asked about.
SELECT pg_get_serial_sequence('crate', 'a');
SELECT pg_get_serial_sequence('crate', 'gone');
SELECT pg_get_serial_sequence('no_crate', 'a');
SELECT pg_relation_size('crate', 'fsm'), pg_relation_size('"Full Crate"', 'main');
SELECT pg_relation_size('crate', 'spoon');
SELECT pg_database_size('no_such_database');
-- expect: 0A000
SELECT pg_database_size(9999);
SELECT has_table_privilege('crate', 'rule'), has_table_privilege('pg_monitor', 'pg_authid', 'select'), has_table_privilege('pg_monitor', 'pg_class', 'select');

-- UNLOGGED is remembered, and is not copied by LIKE.
CREATE UNLOGGED TABLE scratch (a int);
CREATE UNLOGGED TABLE scratch_as AS SELECT 1 AS a;
SELECT 1 AS a INTO UNLOGGED scratch_into;
CREATE TABLE scratch_like (LIKE scratch);
TRUNCATE scratch;
SELECT relname, relpersistence FROM pg_class WHERE relname ~ '^scratch' AND relnamespace = current_schema::regnamespace;

-- The catalogs need no maintenance, but tools ask for it.
ANALYZE pg_catalog.pg_am, crate;
VACUUM pg_am;

-- Only an oid that is no relation has no size.
SELECT pg_relation_size('pg_tables'), pg_total_relation_size('pg_tables'), pg_indexes_size('pg_tables'), pg_indexes_size('crate'), pg_indexes_size(9999), pg_relation_size(9999);

-- A name that finds nothing is an error, though no row comes to need it.
SELECT tgname FROM pg_trigger WHERE tgrelid::regclass IN ('crate', 'no_crate');
SELECT tgname FROM pg_trigger WHERE tgrelid::regclass NOT IN ('crate', 'no_crate');
SELECT tgname FROM pg_trigger WHERE tgrelid::regclass IN ('crate', 'pallet');
SELECT pg_relation_size('no_crate') FROM pg_trigger WHERE false;

-- DEFAULT NULL is listed only for a type with a length or a precision.
CREATE TABLE blank (a int DEFAULT NULL, b char(2) DEFAULT NULL, c varchar(2) DEFAULT NULL, d numeric(5,1) DEFAULT NULL, e timestamp(1) DEFAULT NULL, f text DEFAULT NULL, g numeric DEFAULT NULL, h varchar(2)[] DEFAULT NULL);
INSERT INTO blank DEFAULT VALUES;
ALTER TABLE blank ADD COLUMN i char(3) DEFAULT NULL;
SELECT adnum, pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'blank'::regclass;
SELECT * FROM blank;

-- A view's text keeps ONLY, and does not label a column with its own name.
CREATE VIEW counted AS SELECT i, i AS j, -i AS k, a FROM generate_series(1, 2) i, ONLY pallet;
SELECT pg_get_viewdef('counted'), pg_get_viewdef('counted', true) ~ 'SELECT i.i,';
CREATE VIEW relabelled AS SELECT s.i FROM (SELECT -i AS i FROM generate_series(1, 2) i) s;
SELECT * FROM relabelled;
CREATE VIEW collated AS SELECT label COLLATE "POSIX" AS "POSIX" FROM crate;
SELECT pg_get_viewdef('collated');
