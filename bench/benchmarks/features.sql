-- Features of the language, each used as an application would. features.py runs the steps in order, with {rows} at each size.
-- "-- name: X" begins a timed step, and "-- setup" an untimed one. A name that ends in "control" does like work without the feature.
-- After "| here", PostgreSQL is not asked. After "| psycopg N", "| jdbc N" or "| alone N", the statement is sent for the numbers 1 to N.

-- setup
CREATE TYPE stage AS ENUM ('packed', 'shipped', 'held', 'delivered');
CREATE TYPE depot AS ENUM ({labels});
CREATE DOMAIN grams AS integer NOT NULL CHECK (VALUE > 0);
CREATE DOMAIN mail AS text CHECK (VALUE ~ '^[^@]+@[a-z0-9.]+$');
CREATE TABLE plain AS SELECT n::bigint AS id, 1 + n % 9973 AS weight, 'u' || n || '@example.org' AS mail,
    (ARRAY['packed', 'shipped', 'held', 'delivered'])[1 + n % 4] AS stage, 'depot ' || n % 2000 AS depot,
    translate(left(md5(n::text), 12), '0123456789', 'ÅäÖüßéSTz ') AS name, date '2024-01-01' + n % 730 AS day FROM generate_series(1, {rows}) n;
CREATE TABLE zone AS SELECT n AS id, n % 17 AS rate FROM generate_series(1, 9973) n;
CREATE TABLE untyped (id bigint, weight int, mail text, stage text, depot text, name text, day date);
CREATE TABLE typed (id bigint, weight grams, mail mail, stage text, depot text, name text, day date);
CREATE TABLE labelled (id bigint, weight int, mail text, stage stage, depot depot, name text, day date);
CREATE TABLE derived (LIKE untyped, kilos numeric GENERATED ALWAYS AS (weight / 1000.0) STORED, shout text GENERATED ALWAYS AS (upper(name)) STORED);
CREATE TABLE keyed (LIKE untyped);
CREATE UNIQUE INDEX ON keyed (mail);
CREATE TABLE partial (LIKE untyped);
CREATE UNIQUE INDEX ON partial (mail) WHERE stage <> 'delivered';
CREATE TABLE current_only (LIKE untyped);
CREATE UNIQUE INDEX ON current_only (weight) WHERE stage = 'current';
CREATE TABLE ordered (id bigint, weight int, mail text, stage text, depot text COLLATE "de-x-icu", name text COLLATE "de-x-icu", day date);
ANALYZE;
-- name: copy in: control | copy untyped
-- name: copy in: domains | copy typed
-- name: copy in: enums | copy labelled
-- name: copy in: generated | copy derived
-- name: copy in: unique control | copy keyed
-- name: copy in: partial unique | copy partial
-- name: copy in: partial unique, all outside | copy current_only
-- name: copy in: ICU | copy ordered
-- name: ADBC in: control | ingest untyped
-- name: ADBC in: domains | ingest typed
-- name: ADBC in: enums | ingest labelled
-- name: ADBC in: generated | ingest derived
-- name: ADBC in: partial unique | ingest partial
-- setup
ANALYZE;
-- name: ADBC out: control | arrow
SELECT * FROM untyped;
-- name: ADBC out: enums | arrow
SELECT * FROM labelled;
-- name: out: control | fetch
SELECT * FROM untyped;
-- name: out: enums | fetch
SELECT * FROM labelled;
-- name: update: control
UPDATE untyped SET weight = weight + 1;
-- name: update: domains
UPDATE typed SET weight = weight + 1;
-- name: update: generated
UPDATE derived SET weight = weight + 1;
-- name: update: partial unique
UPDATE partial SET stage = 'held' WHERE id % 2 = 1;
-- name: update: partial unique, few come in
UPDATE current_only SET stage = 'current' WHERE id <= 900;
-- name: update: enums
UPDATE labelled SET stage = CASE stage WHEN 'packed' THEN 'held'::stage ELSE stage END;
-- name: enum: from text
SELECT count(DISTINCT depot::depot) FROM plain;
-- name: enum: join by text
SELECT count(*) FROM labelled l JOIN (SELECT DISTINCT depot FROM plain) p ON l.depot::text = p.depot;
-- name: enum: group, sort
SELECT depot, stage, count(*), max(stage) FROM labelled GROUP BY 1, 2 ORDER BY 1, 2 LIMIT 5;
-- name: enum: LIKE, json
SELECT count(*), sum(length(to_jsonb(depot)::text)) FROM labelled WHERE depot::text LIKE '%19%';
-- name: enum: in its range
SELECT count(*) FROM labelled WHERE depot = ANY (enum_range('depot 5'::depot, 'depot 25'));
-- name: enum: position in range
SELECT sum(array_position(enum_range(NULL::stage), stage)) FROM labelled;
-- name: enum: add a label in the middle
ALTER TYPE stage ADD VALUE 'lost' BEFORE 'held';
-- name: enum: sort afterwards
SELECT id FROM labelled WHERE stage > 'shipped' ORDER BY stage, id LIMIT 5;
-- name: domain: cast
SELECT sum(weight::grams), count(mail::mail) FROM plain;
-- name: domain: add a constraint
ALTER DOMAIN grams ADD CHECK (VALUE < 1000000);
-- name: generated: add a column
ALTER TABLE derived ADD twice int GENERATED ALWAYS AS (2 * weight) STORED;
-- name: partial unique: create
CREATE UNIQUE INDEX ON keyed (id) WHERE stage = 'held';
-- name: sort: control
SELECT sum(id * r % 7) FROM (SELECT id, row_number() OVER (ORDER BY name, id) r FROM untyped) s;
-- name: sort: ICU
SELECT sum(id * r % 7) FROM (SELECT id, row_number() OVER (ORDER BY name, id) r FROM ordered) s;
-- name: top ten: ICU
SELECT name FROM ordered ORDER BY name LIMIT 10;
-- name: min and max: ICU
SELECT depot, min(name), max(name) FROM ordered GROUP BY 1 ORDER BY 1 LIMIT 3;
-- name: range: ICU
SELECT count(*) FROM ordered WHERE name BETWEEN 'b' AND 'e';
-- name: range join: ICU
SELECT count(*) FROM ordered o JOIN (SELECT name AS low, lead(name) OVER (ORDER BY name) AS high FROM ordered WHERE id <= 100) b ON o.name >= low AND o.name < high;
-- name: string_agg in order: ICU
SELECT sum(length(s)) FROM (SELECT string_agg(name, ',' ORDER BY name) s FROM ordered GROUP BY depot) s;
-- name: median: ICU
SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY name) FROM ordered;
-- name: join: ICU
SELECT count(*) FROM ordered a JOIN ordered b USING (name);
-- name: letters: control
SELECT sum(length(lower(name COLLATE "C"))), count(*) FILTER (WHERE name COLLATE "C" ILIKE '%äs%'), max(length(initcap(name COLLATE "C"))) FROM untyped;
-- name: letters: C.utf8
SELECT sum(length(lower(name))), count(*) FILTER (WHERE name ILIKE '%äs%'), max(length(initcap(name))) FROM untyped;
-- name: letters: ICU
SELECT sum(length(lower(name))), count(*) FILTER (WHERE name ILIKE '%äs%') FROM ordered;
-- name: regex: control
SELECT count(*) FILTER (WHERE name COLLATE "C" ~* '\mä\w{3,8}\M'), sum(length(regexp_replace(name COLLATE "C", '\W+', '', 'g'))) FROM untyped;
-- name: regex: C.utf8
SELECT count(*) FILTER (WHERE name ~* '\mä\w{3,8}\M'), sum(length(regexp_replace(name, '\W+', '', 'g'))) FROM untyped;
-- name: regex, one row at a time: control | alone 100
SELECT 'Åsa Öberg' COLLATE "C" ~ ('^\w{1,30} \w{1,30}$|' || %s);
-- name: regex, one row at a time: C.utf8 | alone 100
SELECT 'Åsa Öberg' ~ ('^\w{1,30} \w{1,30}$|' || %s);
-- name: regex of each row: control
SELECT count(*) FROM untyped WHERE id <= 1000 AND name COLLATE "C" ~* ('^\w+' || id);
-- name: regex of each row: C.utf8
SELECT count(*) FROM untyped WHERE id <= 1000 AND name ~* ('^\w+' || id);
-- setup
CREATE FUNCTION rate(w int) RETURNS int STABLE SECURITY DEFINER SET search_path = public LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT rate FROM zone WHERE id = w); END $$;
CREATE FUNCTION rates(w int) RETURNS TABLE (r int) STABLE LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY SELECT rate FROM zone WHERE id = w; END $$;
CREATE FUNCTION all_twice() RETURNS SETOF plain LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY SELECT * FROM plain; RETURN QUERY SELECT * FROM plain; END $$;
CREATE FUNCTION one_by_one() RETURNS SETOF bigint LANGUAGE plpgsql AS $$ DECLARE r record; BEGIN FOR r IN SELECT id FROM plain LOOP RETURN NEXT r.id; END LOOP; END $$;
CREATE FUNCTION by_day() RETURNS SETOF bigint LANGUAGE plpgsql AS $$ BEGIN FOR d IN 0..99 LOOP RETURN QUERY SELECT id FROM plain WHERE day = date '2024-01-01' + d; END LOOP; END $$;
CREATE FUNCTION kilos(w grams, s stage) RETURNS numeric IMMUTABLE LANGUAGE plpgsql AS $$ DECLARE g grams := w; BEGIN IF s > 'held' THEN RETURN 0; END IF; RETURN g * 0.001; END $$;
CREATE FUNCTION moved() RETURNS SETOF bigint LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY UPDATE untyped SET weight = weight - 1 RETURNING id; END $$;
CREATE TABLE checked (LIKE untyped, CHECK (rate(weight) IS NOT NULL));
CREATE FUNCTION is_light(w int) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RETURN w < 50000; END $$;
CREATE TABLE light (LIKE untyped, CHECK (is_light(weight)));
CREATE UNIQUE INDEX ON zone (id);
ANALYZE zone;
-- name: call: control
SELECT sum(rate) FROM plain JOIN zone z ON z.id = weight;
-- name: call: SECURITY DEFINER
SELECT sum(rate(weight)) FROM plain;
-- name: call: with a domain and an enum
SELECT sum(kilos(weight, stage)) FROM labelled;
-- name: copy in: CHECK that reads | copy checked
-- name: RETURN QUERY: LATERAL
SELECT sum(r) FROM plain, rates(weight);
-- name: RETURN QUERY: twice
SELECT count(*), sum(weight) FROM all_twice();
-- name: RETURN QUERY: joined
SELECT count(*) FROM all_twice() JOIN plain USING (id);
-- name: RETURN QUERY: into a table
CREATE TABLE doubled AS SELECT * FROM all_twice();
-- name: RETURN QUERY: 100 in a loop
SELECT count(*) FROM by_day();
-- name: RETURN QUERY: of a write
SELECT count(*) FROM moved() m JOIN zone ON zone.id = m;
-- name: RETURN NEXT
SELECT count(*) FROM one_by_one();
-- name: view: create
CREATE MATERIALIZED VIEW daily AS SELECT day, stage, sum(weight * rate), count(*), max(name) FROM untyped JOIN zone z ON z.id = weight GROUP BY 1, 2;
-- name: view: REFRESH, unchanged
REFRESH MATERIALIZED VIEW daily;
-- setup
UPDATE untyped SET weight = 5 WHERE id % 1000 = 0;
-- name: view: REFRESH, a thousandth changed
REFRESH MATERIALIZED VIEW daily;
-- setup
UPDATE untyped SET weight = weight + 1;
-- name: view: REFRESH, all changed
REFRESH MATERIALIZED VIEW daily;
-- name: export: control | here
COPY plain TO '{rows}/whole/' (FORMAT parquet);
-- name: export: 4 folders | here
COPY plain TO '{rows}/stages/' (FORMAT parquet, PARTITION_BY (stage));
-- name: export: 730 folders | here
COPY plain TO '{rows}/days/' (FORMAT parquet, PARTITION_BY (day));
-- name: export: 730 folders of CSV | here
COPY plain TO '{rows}/csv/' (FORMAT csv, PARTITION_BY (day));
-- name: export: 9,973 folders | here
COPY plain TO '{rows}/weights/' (FORMAT parquet, PARTITION_BY (weight));
-- name: import: control | here
COPY doubled FROM '{rows}/whole/' (FORMAT parquet);
-- name: import: 730 folders | here
COPY doubled FROM '{rows}/days/' (FORMAT parquet);
-- name: import: 9,973 folders | here
COPY doubled FROM '{rows}/weights/' (FORMAT parquet);
-- setup
ALTER TABLE untyped ADD PRIMARY KEY (id);
ALTER TABLE typed ADD PRIMARY KEY (id);
ALTER TABLE labelled ADD PRIMARY KEY (id);
ALTER TABLE derived ADD PRIMARY KEY (id);
ALTER TABLE partial ADD PRIMARY KEY (id);
ALTER TABLE current_only ADD PRIMARY KEY (id);
-- name: UPDATE batch: control | psycopg jdbc 1000
UPDATE untyped SET weight = weight + 1 WHERE id = %s;
-- name: UPDATE batch: domains | psycopg jdbc 1000
UPDATE typed SET weight = %s WHERE id = %s;
-- name: UPDATE batch: enums | psycopg jdbc 1000
UPDATE labelled SET depot = ('depot ' || %s)::depot WHERE id = %s;
-- name: UPDATE batch: generated | psycopg jdbc 1000
UPDATE derived SET weight = %s WHERE id = %s;
-- name: UPDATE batch: partial unique | psycopg jdbc 1000
UPDATE partial SET stage = 'held' WHERE id = %s;
-- name: UPDATE batch: by text | psycopg jdbc 1000
UPDATE keyed SET weight = 1 WHERE mail = 'u' || %s || '@example.org';
-- name: UPDATE batch: with a version | psycopg jdbc 1000
UPDATE untyped SET weight = %s, day = now() WHERE id = %s AND weight >= 0;
-- name: UPDATE batch: RETURNING | psycopg 1000
UPDATE untyped SET weight = weight + 1 WHERE id = %s RETURNING weight;
-- name: upsert batch: control | psycopg jdbc 1000
INSERT INTO untyped (id, weight, mail) VALUES (%s, 1, 'a@b') ON CONFLICT (id) DO UPDATE SET weight = excluded.weight;
-- name: upsert batch: domains | psycopg jdbc 1000
INSERT INTO typed (id, weight, mail) VALUES (%s, 1, 'a@b') ON CONFLICT (id) DO UPDATE SET weight = excluded.weight;
-- name: upsert batch: enums | psycopg jdbc 1000
INSERT INTO labelled (id, depot) VALUES (%s, 'depot 7') ON CONFLICT (id) DO UPDATE SET depot = excluded.depot;
-- name: upsert batch: generated | psycopg jdbc 1000
INSERT INTO derived (id, weight) VALUES (%s, 1) ON CONFLICT (id) DO UPDATE SET weight = excluded.weight;
-- name: upsert batch: partial unique | psycopg jdbc 1000
INSERT INTO partial (id, stage) VALUES (%s, 'packed') ON CONFLICT (id) DO UPDATE SET stage = excluded.stage;
-- name: DELETE batch: generated | psycopg jdbc 1000
DELETE FROM derived WHERE id = %s;
-- name: INSERT batch: CHECK that computes | psycopg jdbc 1000
INSERT INTO light (weight) VALUES (%s);
-- name: INSERT batch: CHECK that reads | psycopg jdbc 1000
INSERT INTO checked (weight) VALUES (%s);
-- name: INSERT batch: partial unique, all outside | psycopg jdbc 1000
INSERT INTO current_only (id, weight, stage) VALUES (-(random() * 1e15)::bigint, %s, 'old');
-- name: single INSERTs: control | alone 100
INSERT INTO untyped (id, depot) VALUES (-1 * %s, 'depot 7');
-- name: single INSERTs: enums | alone 100
INSERT INTO labelled (id, depot) VALUES (-1 * %s, 'depot 7');
-- name: single INSERTs: partial unique | alone 100
INSERT INTO current_only (id, weight, stage) VALUES (-1 * %s, -1 * %s, 'current');
-- name: look-ups: control | alone 100
SELECT * FROM untyped WHERE id = %s;
-- name: look-ups: enums | alone 100
SELECT * FROM labelled WHERE id = %s;
-- name: look-ups: SECURITY DEFINER | alone 100
SELECT rate(weight) FROM untyped WHERE id = %s;
