-- Arrays in tables, in aggregates and as sets. bench/compatibility/expressions.txt has their functions.
CREATE TABLE parcel (id int, tags text[], stops int[], kg numeric[], due timestamptz[], code char(3)[]) DISTRIBUTED BY (id);
INSERT INTO parcel VALUES
  (1, '{red,"two words",NULL}', ARRAY[3, 1, 2], '{1.0,2.50}', '{"2025-01-01 12:00+02"}', '{a,abc}'),
  (2, '{}', '{3,1}', '{1.00,2.5}', NULL, '{"a ",abc}'),
  (3, NULL, '{NULL,7}', '{0.5}', '{}', NULL),
  (4, ARRAY['red'], '{3,1,2}', '{}', '{infinity}', '{}'),
  (5, '{"",b%}', NULL, NULL, '{NULL}', '{b}');
INSERT INTO parcel (id, code) VALUES (6, '{abcd}');
INSERT INTO parcel (id, stops) VALUES (6, ARRAY['1']);
SELECT * FROM parcel ORDER BY id;
SELECT id, stops[1], p.stops[2:], (tags)[2], tags[9], stops[id], (stops || id)[3], cardinality(tags) FROM parcel p ORDER BY id;
SELECT ARRAY[id, NULL], ARRAY[]::int[], ARRAY[id, 1.5], ARRAY['1', '2']::int8[], '{1}'::_int4, CAST('{1}' AS int ARRAY), (ARRAY[id])[1], ('{1}'::int[])[1] FROM parcel ORDER BY id;
SELECT ARRAY[];
SELECT id[1] FROM parcel;
SELECT stops['a'] FROM parcel;
SELECT cardinality('{1}');
SELECT 1 = ANY (1);
SELECT id FROM parcel WHERE id = ANY (tags);
UPDATE parcel SET tags = array_remove(tags, NULL) || 'new'::text WHERE stops @> '{3}' RETURNING id, tags;
COPY (SELECT * FROM parcel ORDER BY id) TO STDOUT (FORMAT csv);

CREATE TABLE made AS SELECT ARRAY[1.5] AS free, '{1.5}'::numeric(4,1)[] AS fixed;
ALTER TABLE made ADD COLUMN codes int[] DEFAULT ARRAY[1, 2] NOT NULL;
INSERT INTO made VALUES ('{12.345}', '{12.345}', DEFAULT);
SELECT * FROM made;
CREATE TABLE graded (grade text CHECK (grade = ANY (ARRAY['a', 'b'])), marks int[] DEFAULT '{}' CHECK (0 < ALL (marks)));
INSERT INTO graded VALUES ('a', '{1,NULL}'), ('b', DEFAULT);
INSERT INTO graded VALUES ('c', '{1}');
INSERT INTO graded VALUES ('a', '{1,0}');
CREATE VIEW first_stop AS SELECT id, stops[1], stops[:2] AS early, ARRAY(SELECT unnest(tags)) AS again FROM parcel;
SELECT * FROM first_stop;

-- Order, equality and grouping go by the elements' values, whatever they look like.
SELECT id FROM parcel ORDER BY stops, id;
SELECT id FROM parcel ORDER BY kg DESC, id;
SELECT stops, count(*) FROM parcel GROUP BY stops;
SELECT kg::float8[], count(*), min(id) FROM parcel GROUP BY kg;
SELECT count(DISTINCT kg), count(DISTINCT stops), count(DISTINCT code), min(stops), max(tags) FROM parcel;
SELECT count(*) FROM (SELECT DISTINCT kg FROM parcel) d;
SELECT count(*) FROM (SELECT kg FROM parcel INTERSECT SELECT '{1,2.500}') d;
SELECT a.id, b.id FROM parcel a JOIN parcel b USING (kg);
SELECT a.id, b.id FROM parcel a JOIN parcel b ON a.stops = b.stops AND a.id < b.id;
SELECT id, count(*) OVER (PARTITION BY kg), rank() OVER (ORDER BY stops) FROM parcel ORDER BY id;
SELECT id FROM parcel WHERE stops IN ('{3,1}', '{NULL,7}') OR kg IN (SELECT kg FROM parcel WHERE id = 1);
CREATE TABLE route (stops int[], kg numeric[]) DISTRIBUTED BY (kg);
INSERT INTO route SELECT stops, kg FROM parcel;
SELECT count(*), min(stops) FROM route GROUP BY kg;
SELECT stops FROM route WHERE kg = '{1,2.5}';

-- ANY and ALL.
SELECT id, 3 = ANY (stops), id <> ALL (stops), 2 < ALL (stops), 2.5 = ANY (kg), 'red' = ANY (tags), 'a' = ANY (code) FROM parcel ORDER BY id;
SELECT id, 'bed' LIKE ANY (tags), 'bed' NOT LIKE ALL (tags), 'red' ~ ANY (tags) FROM parcel ORDER BY id;
SELECT id, id = ANY ('{}'), id = ANY (NULL), id = ANY ('{1,NULL}'), id <> ALL ('{1,2}'::int8[]), id = ANY (string_to_array('2,3', ',')::int[]) FROM parcel ORDER BY id;
SELECT id FROM parcel WHERE id = ANY (ARRAY(SELECT id + 1 FROM parcel WHERE id < 3));
SELECT id FROM parcel WHERE id = ANY ((SELECT stops FROM parcel WHERE id = 2)::int[]);
SELECT a.id, b.id FROM parcel a JOIN parcel b ON a.id = ANY (b.stops);
SELECT id, id > ALL ('{3,1,2}'), id <> ANY ('{2,2}'), id = ALL ('{2,NULL,2}'), id <= ANY ('{NULL,1,3}'), id < ALL ('{}') FROM parcel;
SELECT id, id = ANY ((SELECT stops FROM parcel WHERE id = 5)::int[]), id <> ALL ((SELECT stops FROM parcel q WHERE q.id = p.id + 1)::int[]) FROM parcel p;
SELECT id, id * 9000 = ANY (string_to_array(repeat('9000,', 30000) || '27000', ',')::int[]) FROM parcel;
SELECT n, n / 4.0 = ANY ('{0.250,1,2,3,4,5,6,7,8,9,10,11,12,13}'), -n::float8 IN (0, -1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, NULL) FROM generate_series(0, 4) n;
SELECT id, code::text[], code::bpchar[], code::varchar(2)[], code[1] || '|', array_to_string(code, '|'), code @> '{a}' FROM parcel;
PREPARE some_parcels AS SELECT id FROM parcel WHERE id = ANY ($1);
EXECUTE some_parcels('{2,4,9}');
EXECUTE some_parcels(ARRAY[1]);

-- array_agg and ARRAY(subquery).
CREATE TABLE scan (parcel int, step int, place text, kg numeric) DISTRIBUTED BY (step);
INSERT INTO scan SELECT n % 4, n, nullif('p' || n % 5, 'p0'), round(n % 3, n % 2) FROM generate_series(1, 40) n;
SELECT parcel, array_agg(place ORDER BY step DESC), array_agg(DISTINCT place), array_agg(DISTINCT place ORDER BY place DESC NULLS LAST) FROM scan GROUP BY parcel;
SELECT array_agg(step ORDER BY step) FILTER (WHERE step > 35), array_agg(DISTINCT place) FILTER (WHERE step > 37), array_agg(step) FILTER (WHERE false) FROM scan;
SELECT array_agg(DISTINCT kg)::int[], array_agg(DISTINCT step % 2 = 0) FROM scan;
SELECT array_agg(step) FROM scan WHERE false;
SELECT step, array_agg(place) OVER (PARTITION BY parcel ORDER BY step ROWS 2 PRECEDING) FROM scan ORDER BY step;
SELECT array_agg(step), string_agg(place, '') FROM (SELECT step, place FROM scan ORDER BY kg, step DESC) s;
SELECT ARRAY(SELECT step FROM scan ORDER BY place, step DESC LIMIT 5), ARRAY(SELECT 1 WHERE false), ARRAY(SELECT generate_series(9, 1, -2));
SELECT id, ARRAY(SELECT place FROM scan WHERE parcel = id ORDER BY step) FROM parcel ORDER BY id;
SELECT id, ARRAY(SELECT step FROM scan WHERE parcel = id ORDER BY step DESC LIMIT 2) FROM parcel ORDER BY id;
SELECT id, ARRAY(SELECT s * 2 FROM unnest(stops) s WHERE s <> 1), ARRAY(SELECT DISTINCT unnest(stops) ORDER BY 1) FROM parcel ORDER BY id;
SELECT id, (SELECT array_agg(upper(t)) FROM unnest(tags) t) FROM parcel ORDER BY id;
SELECT ARRAY(SELECT 1, 2);
SELECT parcel, array_agg(step ORDER BY step) FROM scan WHERE step < 9 GROUP BY ROLLUP (parcel);
WITH RECURSIVE walk (at, path) AS (SELECT 1, ARRAY[1] UNION ALL SELECT s, path || s FROM walk, unnest('{1,2,3}'::int[]) s WHERE s <> ALL (path))
SELECT * FROM walk ORDER BY path;

SELECT array_agg(n), array_agg(n) FILTER (WHERE n > 2) FROM (SELECT step AS n FROM scan ORDER BY (SELECT -step) LIMIT 4) s;
SELECT parcel, array_agg(step) FROM (SELECT * FROM scan ORDER BY step DESC) s GROUP BY parcel;
SELECT parcel, array_agg(step) FROM (SELECT * FROM scan WHERE step < 9 ORDER BY step DESC) s GROUP BY ROLLUP (parcel) HAVING parcel > 1;
SELECT id, (SELECT string_agg(n::text, ',') FROM generate_series(id * 2, 1, -id) n) FROM parcel;
SELECT parcel, array_agg(step) @> '{8}', 8 = ANY (array_agg(step)), 'p1' LIKE ANY (array_agg(place)) FROM scan GROUP BY parcel;
SELECT ARRAY(SELECT max(step) FROM scan GROUP BY parcel ORDER BY 1), ARRAY(VALUES (3), (1), (2)), ARRAY(SELECT 2 UNION SELECT 1 ORDER BY 1);

-- Sets.
SELECT * FROM unnest(ARRAY['b', NULL, 'a']) WITH ORDINALITY;
SELECT * FROM unnest(ARRAY[1, 2, 3], ARRAY['a']) WITH ORDINALITY AS u (n, t, place);
SELECT * FROM pg_catalog.unnest(NULL::int[]) u;
SELECT id, s, n FROM parcel, unnest(stops) WITH ORDINALITY u (s, n) ORDER BY id, n;
SELECT id, t FROM parcel LEFT JOIN LATERAL unnest(tags) t ON t <> 'red';
SELECT id, unnest(stops), unnest(tags), generate_subscripts(kg, 1), generate_series(id, 2, -1) FROM parcel;
SELECT generate_series(1, 3), generate_series(10, 20, 10), generate_series(1, 3) + 1;
SELECT count(*), sum(u) FROM (SELECT unnest(string_to_array(repeat('1,', 4000) || '2', ',')::int[]) u FROM generate_series(1, 1000)) s;
SELECT unnest(array_agg(id)) FROM parcel ORDER BY 1;
SELECT * FROM generate_subscripts('{5,6,7}'::int[], 1, true) WITH ORDINALITY;
SELECT generate_subscripts('4 5'::int2vector, 1), unnest('4 5'::int2vector), ('4 5'::int2vector)[0], 5 = ANY ('4 5'::int2vector);
SELECT * FROM string_to_table('a,b', ',') s, regexp_split_to_table('c  d', ' +') r;
SELECT count(*), sum(n * place) FROM unnest(ARRAY(SELECT generate_series(1, 30000))) WITH ORDINALITY u (n, place);
SELECT count(*), sum(length(t) * place) FROM unnest(string_to_array(repeat('a,bb,', 6000), ',')) WITH ORDINALITY u (t, place);
SELECT (keys).x, (keys).n, keys, s.n FROM (SELECT information_schema._pg_expandarray(tags) AS keys, (information_schema._pg_expandarray(tags)).n FROM parcel) s;
SELECT * FROM information_schema._pg_expandarray('4 5'::int2vector);
SELECT id FROM parcel WHERE unnest(stops) = 1;
SELECT unnest('{1}');

-- The types of the system relations.
CREATE TABLE entry (id oid, name name, kind "char", options json) DISTRIBUTED BY (id);
INSERT INTO entry VALUES (1, repeat('é', 40), 'rv', '{"a": [1]}'), ('4294967295', 'b', '', NULL), (-2, 'c', 'v', json_build_object('k', true));
SELECT *, id::int, id::int8, name || kind::text, kind IN ('r', 'v'), pg_typeof(kind) FROM entry ORDER BY id;
SELECT name FROM entry WHERE id = 1 OR id > '4294967294' OR name LIKE 'c%';
SELECT e.name FROM entry e JOIN parcel p ON p.id = e.id;
SELECT id + 1 FROM entry;
SELECT options = options FROM entry;
SELECT '{'::json;
SELECT 'entry'::regclass, 'int4'::regtype, 23::regtype, 'pg_class'::regclass::oid, 'pg_catalog'::regnamespace, 0::regclass, ARRAY['entry'::regclass];
SELECT id::regtype, (id + 15)::regtype::text, pg_typeof(id) = 'integer'::regtype FROM parcel ORDER BY id;
SELECT 'nothing'::regclass FROM parcel WHERE false;
PREPARE named AS SELECT relname FROM pg_class WHERE oid = $1::regclass;
EXECUTE named('entry');
SELECT * FROM pg_sleep(0);
SELECT pg_sleep(0.01), pg_sleep(NULL), pg_sleep(-1);

-- expect: 0A000
SELECT '{{1},{2}}'::int[];
-- expect: 0A000
SELECT ARRAY[ARRAY[1]];
-- expect: 0A000
SELECT array_agg(stops) FROM parcel;
-- expect: 0A000
SELECT '[0:1]={1,2}'::int[];
-- expect: 0A000
SELECT max(kg) FROM parcel;
-- expect: 0A000
CREATE TABLE stale (relation regclass);
-- expect: 53200
SELECT cardinality(ARRAY(SELECT 'a'::char(1000000) FROM generate_series(1, 20)));

-- Before an array of rows, a row is one value, in which NULL equals NULL.
CREATE TABLE pair (a int, b int);
INSERT INTO pair VALUES (1, 2), (3, 4), (5, NULL);
SELECT * FROM pair WHERE (a, b) = ANY (ARRAY(SELECT row(a, b) FROM pair));
SELECT a, (a, b) <> ALL (ARRAY(SELECT (a, b) FROM pair WHERE a > 1)), (a, b) < ANY (ARRAY(SELECT (a, b) FROM pair WHERE a < 5)) FROM pair;
SELECT a, (a, b) = ANY (ARRAY(SELECT p FROM pair p WHERE a > 1)), pair IN (SELECT (a, b) FROM pair WHERE a > 1) FROM pair;
SELECT (a, b) = ANY (ARRAY(SELECT a, b FROM pair)) FROM pair;
