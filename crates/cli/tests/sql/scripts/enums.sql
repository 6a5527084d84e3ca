-- An enum's values sort in the order of its labels, wherever those were added.
CREATE TYPE stage AS ENUM ('booked', 'moving', 'delivered');
CREATE TYPE "Odd One" AS ENUM ('', 'it''s', 'a,b', 'München');
CREATE TYPE stage AS ENUM ('other');
CREATE TYPE wrong AS ENUM ('a', 'a');
CREATE TYPE wrong AS ENUM ('longer than sixty-three bytes, which is all that a name can hold');
SELECT 'moving'::stage, 'booked'::stage < 'delivered', 'moving'::stage::text || '!', 'moving'::text::stage, NULL::stage;
SELECT enum_range(NULL::"Odd One"), enum_first(NULL::stage), enum_last(NULL::stage), enum_range('moving'::stage, NULL);
SELECT 'lost'::stage;
SELECT 'moving'::stage = 'moving'::text;
SELECT 'moving'::stage = ''::"Odd One";
SELECT 1::stage;
SELECT upper('moving'::stage);

CREATE TABLE shipment (id integer, stage stage NOT NULL DEFAULT 'booked', route stage[], CHECK (stage <> 'delivered' OR id > 0));
SELECT * FROM shipment WHERE stage = 'lost';
INSERT INTO shipment (id) VALUES (0);
INSERT INTO shipment SELECT n, (enum_range(NULL::stage))[n % 3 + 1], '{booked,moving}' FROM generate_series(1, 30) n;
INSERT INTO shipment VALUES (31, 'lost');
INSERT INTO shipment VALUES (-1, 'delivered');
INSERT INTO shipment SELECT 31, 'moving'::text;
CREATE VIEW open_shipment AS SELECT id, stage, stage = ANY ('{booked}'::stage[]) AS is_new FROM shipment WHERE stage < 'delivered';
ALTER TYPE stage ADD VALUE 'customs' BEFORE 'delivered';
ALTER TYPE stage ADD VALUE 'quoted' BEFORE 'booked';
ALTER TYPE stage ADD VALUE 'loaded' AFTER 'booked';
ALTER TYPE stage ADD VALUE 'billed';
ALTER TYPE stage ADD VALUE 'billed';
ALTER TYPE stage ADD VALUE IF NOT EXISTS 'billed';
ALTER TYPE stage ADD VALUE 'lost' AFTER 'nothing';
ALTER TYPE "Odd One" ADD VALUE 'first' BEFORE '';
BEGIN;
ALTER TYPE stage ADD VALUE 'undone';
ROLLBACK;
SELECT enum_range(NULL::stage), enum_range(NULL::"Odd One");
UPDATE shipment SET stage = CASE id % 4 WHEN 0 THEN 'customs'::stage WHEN 1 THEN 'quoted' ELSE stage END, route = route || stage WHERE id > 20;
SELECT stage, count(*), min(id) FROM shipment GROUP BY stage ORDER BY stage;
SELECT stage, count(*) FROM open_shipment GROUP BY ROLLUP (stage) ORDER BY stage DESC;
SELECT min(stage), max(stage), max(stage::text), array_agg(DISTINCT stage), greatest(min(stage), 'loaded') FROM shipment;
SELECT id, rank() OVER (ORDER BY stage), lag(stage) OVER (ORDER BY id) FROM shipment WHERE stage IN ('quoted', 'customs') ORDER BY id;
SELECT id FROM shipment WHERE stage BETWEEN 'loaded' AND 'customs' AND 'delivered' = ANY (route) ORDER BY id;
SELECT to_jsonb(s), row_to_json(s)::text, s::text, (s).stage, concat(stage, '-', route), format('%s %L', stage, stage) FROM shipment s WHERE id = 24;
SELECT jsonb_object_agg(stage, id), string_agg(stage::text, ',' ORDER BY stage), array_to_string(array_agg(stage ORDER BY id), '/') FROM shipment WHERE id < 3;
SELECT unnest(route) FROM shipment WHERE id = 24 UNION SELECT 'billed' ORDER BY 1;
SELECT pg_typeof(stage)::text, pg_typeof(route)::text, coalesce(NULL, stage, 'booked') FROM shipment WHERE id = 1;
PREPARE in_stage(stage) AS SELECT count(*) FROM shipment WHERE stage = $1;
EXECUTE in_stage('moving');
EXECUTE in_stage('lost');

CREATE TABLE fee (stage stage PRIMARY KEY, amount integer);
INSERT INTO fee VALUES ('booked', 1), ('moving', 2);
INSERT INTO fee VALUES ('booked', 3);
INSERT INTO fee VALUES ('booked', 3), ('billed', 4) ON CONFLICT (stage) DO UPDATE SET amount = excluded.amount RETURNING *;
SELECT stage, sum(amount) FROM shipment JOIN fee USING (stage) GROUP BY 1 ORDER BY 1;
CREATE TABLE charge (stage stage REFERENCES fee);
INSERT INTO charge VALUES ('customs');
CREATE TABLE wrong (odd "Odd One" REFERENCES fee);
CREATE TABLE by_stage (id integer, stage stage) PARTITION BY LIST (stage);
CREATE TABLE early PARTITION OF by_stage FOR VALUES IN ('quoted', 'booked');
CREATE TABLE late PARTITION OF by_stage DEFAULT;
INSERT INTO by_stage SELECT id, stage FROM shipment;
SELECT count(*), max(stage) FROM early;
SELECT count(*) FROM by_stage WHERE stage = 'booked';
CREATE TABLE noted AS SELECT id, stage::text AS stage FROM shipment;
ALTER TABLE noted ALTER stage TYPE stage;
ALTER TABLE noted ALTER stage TYPE stage USING stage::stage;
ALTER TABLE noted ADD COLUMN next stage DEFAULT 'billed';
SELECT max(stage), min(next) FROM noted;

CREATE DOMAIN paid_stage AS stage CHECK (VALUE >= 'delivered');
SELECT 'billed'::paid_stage;
SELECT 'booked'::paid_stage;
CREATE FUNCTION after(was stage, fallback stage DEFAULT 'billed') RETURNS stage LANGUAGE plpgsql AS $$
DECLARE next stage := 'moving';
BEGIN IF was < next THEN RETURN next; ELSIF was = 'moving' THEN RETURN 'delivered'; END IF; RETURN fallback; END $$;
CREATE FUNCTION same(anyelement) RETURNS anyelement LANGUAGE plpgsql AS $$ BEGIN PERFORM 1; RAISE DEBUG '%', $1; RETURN $1; END $$;
SELECT after('quoted'), after(NULL);
SELECT after(stage), count(*), min(same(stage)) FROM shipment GROUP BY 1 ORDER BY 1;
CREATE VIEW following AS SELECT id, after(stage, NULL) AS next FROM shipment;

ALTER TYPE stage RENAME TO step;
SELECT count(*), max(stage) FROM open_shipment;
SELECT count(next) FROM following;
SELECT enumlabel FROM pg_enum WHERE enumtypid = 'step'::regtype ORDER BY enumsortorder;
SELECT typname, typtype, typcategory, typlen, typarray::regtype::text FROM pg_type WHERE oid IN ('step'::regtype, 'step[]'::regtype) ORDER BY 1;
SELECT column_name::text, data_type::text, udt_name::text, column_default::text FROM information_schema.columns
    WHERE table_schema = current_schema AND table_name = 'shipment' ORDER BY ordinal_position;
SELECT pg_get_function_arguments('after'::regproc), pg_get_function_result('after'::regproc), 'after(step, step)'::regprocedure::text;
ALTER TYPE step RENAME TO stage;
DROP TYPE stage;
DROP DOMAIN stage;
CREATE TABLE oddity (id integer, odd "Odd One", odds "Odd One"[]);
INSERT INTO oddity SELECT 1, 'it''s', enum_range(NULL::"Odd One");
CREATE VIEW odd_view AS SELECT odd FROM oddity;
TABLE oddity;
DROP TYPE "Odd One" CASCADE;
TABLE oddity;
TABLE odd_view;
ALTER TYPE stage ADD VALUE 'held' AFTER U&'!006doving' UESCAPE '!';
SELECT enum_range(NULL::stage);
INSERT INTO fee SELECT stage, 5 FROM jsonb_to_recordset('[{"stage": "held"}]') AS given(stage stage) RETURNING stage;
-- expect: 22P02
DO $$ DECLARE kept stage; BEGIN
    BEGIN ALTER TYPE stage ADD VALUE 'undone'; kept := 'undone'; RAISE 'no'; EXCEPTION WHEN raise_exception THEN END;
    INSERT INTO fee VALUES (kept, 0);
END $$;
-- expect: 0A000
ALTER TYPE stage RENAME VALUE 'billed' TO 'paid';
