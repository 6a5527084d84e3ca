-- A domain is its base type, with constraints that each value passes on its way into a column, a cast, a function or a variable.
CREATE DOMAIN weight AS numeric(7, 2) NOT NULL DEFAULT 1 CHECK (VALUE > 0);
CREATE DOMAIN code AS varchar(4) CONSTRAINT is_upper CHECK (VALUE = upper(VALUE));
CREATE DOMAIN light AS weight CHECK (VALUE < 10);
CREATE DOMAIN "Moment" AS timestamp(0) CHECK (VALUE >= '2020-01-01');
CREATE DOMAIN codes AS text[] CHECK (cardinality(VALUE) < 3);
CREATE DOMAIN code AS text;
CREATE DOMAIN wrong AS nothing;
CREATE DOMAIN wrong AS integer CHECK (other > 0);
CREATE DOMAIN wrong AS integer PRIMARY KEY;
CREATE DOMAIN wrong AS integer DEFAULT 'a';
CREATE TABLE code (id integer);
CREATE TABLE wrong (place code(3));

SELECT 1.239::weight, 'ABCDEF'::code, NULL::code, 2::light, '2021-03-04 10:00:00.7'::"Moment", '{a}'::codes;
SELECT 0::weight;
SELECT NULL::weight;
SELECT 'ab'::code;
SELECT 11::light;
SELECT (-1)::light;
SELECT (random() + 1)::weight > 0;
SELECT n, CASE WHEN n > 0 THEN n::weight END FROM generate_series(-1, 2) n ORDER BY 1;
SELECT n::weight FROM generate_series(-1, 2) n;
SELECT * FROM json_to_record('{"kilos": -1}') AS given(kilos weight);

CREATE TABLE parcel (id integer, kilos weight, place code, small light DEFAULT 2, seen "Moment", tags codes);
INSERT INTO parcel (id) VALUES (1);
INSERT INTO parcel VALUES (2, 2.555, 'HAM', 3, '2024-05-06 07:08:09.6', '{a,b}'), (3, DEFAULT, NULL, DEFAULT, NULL, NULL);
INSERT INTO parcel (id, kilos) VALUES (4, 0);
INSERT INTO parcel (id, kilos) VALUES (4, NULL);
INSERT INTO parcel (id, place) VALUES (4, 'ham');
INSERT INTO parcel (id, place) VALUES (4, 'HAMBURG');
INSERT INTO parcel (id, small) SELECT n, 10 FROM generate_series(4, 5) n;
INSERT INTO parcel (id, tags) VALUES (4, '{a,b,c}');
UPDATE parcel SET kilos = kilos - 1;
UPDATE parcel SET kilos = kilos + 1;
MERGE INTO parcel USING (VALUES (9, -1)) v(id, kilos) ON parcel.id = v.id WHEN NOT MATCHED THEN INSERT (id, kilos) VALUES (v.id, v.kilos);
SELECT * FROM parcel ORDER BY id;
SELECT sum(kilos), max(place), count(*) FILTER (WHERE small < 3) FROM parcel;
SELECT pg_typeof(kilos)::text, pg_typeof(kilos + 1)::text FROM parcel WHERE id = 1;

-- The rows that are there already must pass too.
ALTER DOMAIN weight ADD CONSTRAINT heavy CHECK (VALUE > 2);
ALTER DOMAIN weight ADD CONSTRAINT heavy CHECK (VALUE > 2) NOT VALID;
INSERT INTO parcel (id, kilos, small) VALUES (4, 2, 3);
UPDATE parcel SET id = id + 10;
ALTER DOMAIN weight VALIDATE CONSTRAINT heavy;
ALTER DOMAIN weight RENAME CONSTRAINT heavy TO ample;
ALTER DOMAIN weight DROP CONSTRAINT heavy;
ALTER DOMAIN weight DROP CONSTRAINT IF EXISTS heavy;
ALTER DOMAIN weight DROP CONSTRAINT ample;
ALTER DOMAIN weight ADD CHECK (VALUE < 1000);
ALTER DOMAIN code SET NOT NULL;
ALTER DOMAIN code SET DEFAULT 'NONE';
UPDATE parcel SET place = DEFAULT WHERE place IS NULL;
ALTER DOMAIN code SET NOT NULL;
UPDATE parcel SET place = NULL;
ALTER DOMAIN code DROP NOT NULL;
CREATE DOMAIN needed AS integer NOT NULL;
ALTER TABLE parcel ADD COLUMN extra needed;
ALTER TABLE parcel ADD COLUMN extra weight DEFAULT 0;
ALTER TABLE parcel ADD COLUMN extra weight;
ALTER TABLE parcel ADD COLUMN other code DEFAULT NULL;
CREATE TABLE heavy (id integer, kilos integer);
INSERT INTO heavy VALUES (1, 11);
ALTER TABLE heavy ALTER COLUMN kilos TYPE light;
ALTER TABLE parcel ALTER COLUMN id TYPE needed;
ALTER TABLE parcel ALTER COLUMN small TYPE numeric(7, 2);
UPDATE parcel SET small = 50;
SELECT * FROM parcel ORDER BY id;
CREATE TABLE twin (LIKE parcel);
INSERT INTO twin (id, kilos) VALUES (1, -1);

CREATE FUNCTION halved(kilos weight) RETURNS light LANGUAGE sql AS 'SELECT (kilos / 2)::light';
CREATE FUNCTION less(kilos numeric) RETURNS weight LANGUAGE plpgsql AS $$ BEGIN RETURN kilos - 3; END $$;
CREATE FUNCTION counted_down(start integer) RETURNS text LANGUAGE plpgsql AS $$
DECLARE kilos weight := start;
BEGIN LOOP kilos := kilos - 1; END LOOP; EXCEPTION WHEN check_violation THEN RETURN kilos::text; END $$;
CREATE FUNCTION each_weight(n integer) RETURNS SETOF weight LANGUAGE plpgsql AS $$ BEGIN RETURN NEXT 1; RETURN NEXT n; END $$;
SELECT halved(3), less(4.567), counted_down(3);
SELECT halved(0);
SELECT halved(30);
SELECT less(kilos) FROM parcel;
SELECT id, less(kilos + 3) FROM parcel ORDER BY id;
SELECT * FROM each_weight(2);
SELECT * FROM each_weight(0);
DO $$ DECLARE unset needed; BEGIN END $$;

-- A definition follows a rename, and goes with its domain.
CREATE VIEW checked AS SELECT id, (kilos * 2)::light AS doubled, '2022-02-02'::"Moment" AS day FROM parcel;
ALTER DOMAIN light RENAME TO slight;
SELECT * FROM checked ORDER BY id;
COMMENT ON DOMAIN code IS 'A depot';
COMMENT ON CONSTRAINT is_upper ON DOMAIN code IS 'No small letters';
SELECT obj_description('code'::regtype, 'pg_type'), 'slight'::regtype::text, format_type('"Moment"'::regtype, NULL);
SELECT typname, typtype, format_type(typbasetype, typtypmod), typnotnull, typcategory FROM pg_type
    WHERE typnamespace = current_schema::regnamespace AND typtype = 'd' ORDER BY 1;
SELECT conname, obj_description(oid, 'pg_constraint') FROM pg_constraint WHERE contypid IN ('code'::regtype, 'weight'::regtype) ORDER BY 1;
SELECT attname, format_type(atttypid, atttypmod), attnotnull FROM pg_attribute WHERE attrelid = 'parcel'::regclass AND attnum > 0 ORDER BY attnum;
SELECT column_name::text, domain_name::text, data_type::text, is_nullable::text FROM information_schema.columns
    WHERE table_schema = current_schema AND table_name = 'parcel' ORDER BY ordinal_position;
SELECT domain_name::text, data_type::text, numeric_scale::integer FROM information_schema.domains WHERE domain_schema = current_schema ORDER BY 1;
DROP DOMAIN codes;
DROP DOMAIN codes CASCADE;
DROP DOMAIN codes;
DROP DOMAIN IF EXISTS codes;
DROP DOMAIN parcel;
SELECT * FROM parcel ORDER BY id;
CREATE FUNCTION is_even(n integer) RETURNS boolean LANGUAGE sql IMMUTABLE AS 'SELECT n % 2 = 0';
CREATE DOMAIN even AS integer CHECK (is_even(VALUE));
SELECT 2::even;
SELECT 3::even;
DROP FUNCTION is_even;

-- expect: 0A000
CREATE TABLE listed (places code[]);
-- expect: 0A000
CREATE DOMAIN sorted AS text COLLATE "C";

-- An element that breaks its array's domain is not assigned.
CREATE DOMAIN rising AS integer[] CHECK (VALUE[1] < VALUE[2]);
CREATE TABLE assigned (id integer, pair integer[]);
DO $$
DECLARE pair rising := '{1,2}';
BEGIN
    pair[2] := 3;
    BEGIN pair[2] := 0; EXCEPTION WHEN check_violation THEN INSERT INTO assigned VALUES (1, pair); END;
END $$;
SELECT * FROM assigned;

-- A function with a variable of a domain runs on the segments, and so may look rows up.
CREATE DOMAIN share AS numeric(4, 1) NOT NULL CHECK (VALUE BETWEEN 0 AND 100);
CREATE TABLE portion (id int, part numeric);
INSERT INTO portion VALUES (1, 12.34), (2, 60), (3, NULL), (4, 100.04);
CREATE FUNCTION doubled_share(wanted int) RETURNS text STABLE LANGUAGE plpgsql AS $$ DECLARE s script_domains.share := 0; BEGIN SELECT part INTO s FROM portion WHERE id = wanted; BEGIN s := 2 * s; EXCEPTION WHEN check_violation THEN RETURN s || ': ' || SQLERRM; END; RETURN s; END $$;
SELECT id, doubled_share(id) FROM portion WHERE id <> 3 ORDER BY id;
SELECT doubled_share(id) FROM portion;
CREATE FUNCTION unset_share(n int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN IF n > 3 THEN DECLARE s script_domains.share; BEGIN RETURN 0; END; END IF; RETURN n; END $$;
SELECT sum(unset_share(id)) FROM portion WHERE id <= 3;
SELECT sum(unset_share(id)) FROM portion;
CREATE FUNCTION unread_share(n numeric) RETURNS int LANGUAGE plpgsql AS $$ DECLARE s script_domains.share := n * 2; BEGIN RETURN 1; END $$;
SELECT sum(unread_share(part)) FROM portion WHERE id = 1;
SELECT sum(unread_share(part)) FROM portion WHERE id <= 2;
