-- json and jsonb: their input, their order, and what takes them apart and builds them.
CREATE TABLE docs (id int, j json, b jsonb) DISTRIBUTED BY (id);
INSERT INTO docs (id, j) VALUES (1, '{"a": 1, "b": {"c": [10, 2.50, {"d": null}], "e": "x\ty"}, "a" : 2}'), (2, ' [1, "a", null, [2, [3]], {"a": true}] '),
    (3, '"a"'), (4, '1.0'), (5, '1'), (6, 'null'), (7, NULL), (8, '{}'), (9, '[ ]'), (10, 'true'), (11, '-1.5e2'), (12, '{"a":{"b":1},"a":{"c":2}}'),
    (13, '{"\u0061": "\ud83d\ude00\/", "": [], "long key": {"a": null, "z": {"y": null}}, "é": "}]\\\",", "0": 0}'), (14, '[1.00, "a", null, [2, [3.0]], {"a": true}]'),
    (15, '[[]]'), (16, '-0.0'), (17, '10'), (18, '9.99'), (19, '"10"'), (20, 'false'), (21, '[null]'), (22, '{"b": 1}'), (23, '{"aa": 1}'), (24, '-149.5'), (25, '[0, 0]');
UPDATE docs SET b = j;
CREATE TABLE steps (n int, k text, p text[]) DISTRIBUTED REPLICATED;
INSERT INTO steps VALUES (0, 'a', '{a}'), (1, 'b', '{b,c,-1,d}'), (-1, '', '{}'), (3, 'é', '{3,1,0}'), (-9, '0', '{0}'), (9, 'zz', '{a,b}'), (NULL, NULL, NULL), (-2, 'long key', '{b,NULL}'), (4, 'c', '{" 4",a}');
SELECT id, j, b, b::text, b::json, json_typeof(j), jsonb_typeof(b), json_strip_nulls(j), jsonb_strip_nulls(b), jsonb_pretty(b) FROM docs ORDER BY id;
SELECT id, n, j -> k, j ->> k, j -> n, j ->> n, j #> p, j #>> p, json_extract_path(j, k, 'c'), json_extract_path_text(j, VARIADIC p) FROM docs, steps ORDER BY id, n;
SELECT id, n, b -> k, b ->> k, b -> n, b ->> n, b #> p, b #>> p, jsonb_extract_path_text(b, k, 'c'), b[k], b[n], b['b']['c'][n] FROM docs, steps ORDER BY id, n;
SELECT id, n, b ? k, b ?| p, b ?& p FROM docs, steps ORDER BY id, n;
SELECT id, b -> 'b' -> 'c' ->> 1, (b ->> 'a') IS NULL FROM docs WHERE b ? 'a' ORDER BY id;

-- Numbers keep their places and all their digits, and lose their exponents.
SELECT '[1e3, 1.50E+1, 1e-3, 0e5, -0, 0.00e-2, -12.5e-1, 0.001e2, 123456789012345678901234567890123456789012345.6, 1e45]'::jsonb;
SELECT '1e131072'::jsonb;
SELECT '1e-16384'::jsonb;
SELECT '{"a": 1,}'::jsonb;
SELECT '01'::jsonb;
SELECT ''::jsonb;
SELECT '"\u0000"'::jsonb;
SELECT '{"a": "\ud800", "a": 1}'::jsonb;
SELECT '{"a": "\u0000", "b": 1}'::json;
SELECT '{"a": "\u0000", "b": 1}'::json -> 'b';
-- expect: 54001
SELECT (repeat('[', 1002) || repeat(']', 1002))::jsonb;
SELECT id, b::numeric, b::int, b::float8, b::int2, b::numeric(5, 1) FROM docs WHERE jsonb_typeof(b) = 'number' ORDER BY id;
SELECT b::bool FROM docs WHERE id = 10;
SELECT b::int FROM docs WHERE id = 19;
SELECT b::int FROM docs WHERE id = 6;
SELECT b::bool FROM docs WHERE id = 5;

-- Equal values may be spelled differently.
SELECT id FROM docs ORDER BY b, id;
SELECT x.id, y.id, x.b = y.b, x.b < y.b, x.b @> y.b, x.b <@ y.b, x.b || y.b FROM docs x, docs y ORDER BY 1, 2;
SELECT x.id, y.id FROM docs x JOIN docs y USING (b) ORDER BY 1, 2;
SELECT min(id), count(*) FROM docs GROUP BY b ORDER BY 1;
SELECT count(DISTINCT b), count(b), count(DISTINCT ARRAY[b]) FROM docs;
SELECT id, rank() OVER (ORDER BY b DESC), count(*) OVER (PARTITION BY b) FROM docs ORDER BY id;
SELECT id, nullif(b, '1'), greatest(b, '9.991'), b IN ('1.000', '"a"'), b = ANY (SELECT b FROM docs WHERE id < 5), b::text = '1' FROM docs ORDER BY id;
SELECT count(*) FROM (SELECT b FROM docs WHERE id < 5 INTERSECT SELECT b FROM docs WHERE id >= 5) t;
CREATE TABLE by_value (b jsonb, id int) DISTRIBUTED BY (b);
INSERT INTO by_value SELECT b, id FROM docs;
SELECT id FROM by_value WHERE b = '1.00' ORDER BY id;
SELECT count(*) FROM (SELECT DISTINCT b FROM by_value) t;
SELECT count(*) FROM by_value x JOIN by_value y USING (b);
SELECT b @> '{"b": {"c": [2.5]}}', b @> '{"b": {"c": 10}}', b @> '{}', '{"a": 2}' <@ b FROM docs WHERE id = 1;
SELECT j = j FROM docs;
SELECT max(b) FROM docs;
SELECT '1' - '1';

-- Changed copies.
SELECT id, n, b - k, b - p FROM docs, steps WHERE jsonb_typeof(b) IN ('array', 'object') ORDER BY id, n;
SELECT id, n, b - n, b #- ARRAY[n::text], jsonb_set(b, ARRAY[n::text], '7'), jsonb_set(b, ARRAY[n::text, '1'], '7', false), jsonb_insert(b, ARRAY[n::text], '[7]'), jsonb_insert(b, ARRAY[n::text, '0'], '7', true)
    FROM docs, steps WHERE jsonb_typeof(b) = 'array' AND n IS NOT NULL ORDER BY id, n;
SELECT id, n, b #- p, jsonb_set(b, p, '{"q": 1}'), jsonb_set(b, p, '7', false), jsonb_set_lax(b, p, nullif(b, b)), jsonb_set_lax(b, p, nullif(b, b), true, 'delete_key')
    FROM docs, steps WHERE jsonb_typeof(b) = 'object' AND n NOT IN (-1, -2) ORDER BY id, n;
SELECT jsonb_set(b, '{}', '1'), b || '{"k": 1}', b || 'x'::text FROM docs WHERE id = 1;
SELECT b - 'a' FROM docs WHERE id = 3;
SELECT b - 0 FROM docs WHERE id = 8;
SELECT b #- '{b,NULL}' FROM docs WHERE id = 1;
SELECT b #- '{b,c,x}' FROM docs WHERE id = 1;
SELECT jsonb_insert(b, '{a}', '1') FROM docs WHERE id = 1;
SELECT jsonb_set_lax(b, '{a}', NULL, true, 'raise_exception') FROM docs WHERE id = 1;

-- Rows of JSON.
SELECT id, e.*, e ->> 'a' FROM docs, jsonb_array_elements(b) e WHERE id IN (2, 7, 9, 14) ORDER BY id, e;
SELECT id, e.* FROM docs, json_array_elements_text(j) WITH ORDINALITY e WHERE json_typeof(j) = 'array' ORDER BY id, ordinality;
SELECT id, key, value::text FROM docs, json_each(j) WHERE json_typeof(j) = 'object' ORDER BY 1, 2, 3;
SELECT id, e.* FROM (SELECT * FROM docs WHERE jsonb_typeof(b) = 'object') d LEFT JOIN jsonb_each_text(b) e (k, v) ON true ORDER BY id, k;
SELECT id, jsonb_each(b), (json_each_text(j)).key FROM docs WHERE id IN (13, 22);
SELECT id, (jsonb_each(b)).* FROM docs WHERE id IN (13, 22);
SELECT jsonb_object_keys(b), count(*) FROM docs WHERE jsonb_typeof(b) = 'object' GROUP BY 1 ORDER BY 1;
SELECT json_object_keys(j), json_array_length(j -> '') FROM docs WHERE id = 13;
SELECT jsonb_array_elements(jsonb_array_elements(x) -> 'a') FROM (VALUES ('[{"a": [1, 2]}, {"a": [3]}]'::jsonb)) t (x);
SELECT jsonb_array_elements(b) FROM docs WHERE id = 1;
SELECT json_each(j) FROM docs WHERE id = 3;
SELECT jsonb_array_length(b) FROM docs WHERE id = 8;
SELECT json_each(b) FROM docs;
SELECT * FROM json_to_record('{"a": "7", "b": [1, null], "c": {"x" : 1}, "d": "2025-01-02", "e": "q", "f": 1.256, "h": "{a,b}"}')
    AS r (a int, b int[], c text, d date, e jsonb, f numeric(4, 2), g text, h text[]);
SELECT id, r.* FROM docs, jsonb_to_record(docs.b) r (a text, z jsonb) WHERE jsonb_typeof(b) = 'object' ORDER BY id;
SELECT * FROM jsonb_to_recordset('[{"a": 1, "b": "x"}, {"b": true}]') AS r (a int, b text);
SELECT * FROM jsonb_to_recordset('[{"a": 1}, 2]') AS r (a int);
SELECT * FROM jsonb_to_record('{"a": "long"}') AS r (a varchar(2));
SELECT * FROM jsonb_to_record('{"a": 1}') AS r (a int[]);
SELECT * FROM jsonb_to_record('{"a": 1}');
CREATE TEMP TABLE legs (n int, k text) DISTRIBUTED BY (n);
INSERT INTO legs SELECT * FROM json_populate_recordset(NULL::legs, '[{"n": 1, "k": "x"}, {"n": 2, "other": 0}]');
SELECT * FROM legs ORDER BY n;

-- Building.
SELECT n, to_jsonb(p), to_jsonb(k), array_to_json(p, true), jsonb_build_array(n, k, p, 1e20::float8, 'NaN'::float8, timestamp '2025-01-02 03:04'),
    jsonb_build_object('z', n, 'aa', k, 1.50, p, true, NULL, 'z', 0) FROM steps ORDER BY n;
SELECT id, json_build_object('j', j, 'b', b), jsonb_build_object('j', j), to_json(b), to_jsonb(ARRAY[j]) FROM docs ORDER BY id;
SELECT json_object('{a,1,b,NULL}'), jsonb_object('{bb,a}', '{"x y",NULL}'), json_object('{}'), jsonb_build_object(), json_build_array(VARIADIC ARRAY[1, 2.5]);
SELECT json_object('{a}');
SELECT jsonb_object('{NULL,1}');
SELECT jsonb_build_object(NULL, 1);
SELECT jsonb_build_object(b, 1) FROM docs WHERE id = 5;
SELECT json_agg(j ORDER BY id), jsonb_agg(j ORDER BY id DESC), json_agg(b ORDER BY id) FILTER (WHERE id > 99) FROM docs;
SELECT json_agg(p ORDER BY n), json_agg(s ORDER BY n), jsonb_agg(s ORDER BY n), jsonb_agg(DISTINCT n % 2) FROM steps s;
SELECT json_object_agg(k, p ORDER BY n) FILTER (WHERE k IS NOT NULL), jsonb_object_agg(n % 3, k ORDER BY n) FILTER (WHERE n IS NOT NULL) FROM steps;
SELECT json_object_agg(k, n) FROM steps;
SELECT n, jsonb_agg(k) OVER w, json_object_agg(k, n) FILTER (WHERE k IS NOT NULL) OVER w FROM steps WINDOW w AS (ORDER BY n ROWS 1 PRECEDING) ORDER BY n;
SELECT id, (SELECT jsonb_agg(e) FROM jsonb_array_elements(b) e WHERE e <> 'null') FROM docs WHERE jsonb_typeof(b) = 'array' ORDER BY id;
-- expect: 0A000
SELECT jsonb_path_query(b, '$.a') FROM docs;
-- expect: 0A000
SELECT b @? '$.a' FROM docs;
SELECT CASE WHEN true THEN md5('')::uuid ELSE '1'::jsonb END;
SELECT coalesce('1'::json, '1'::jsonb);
