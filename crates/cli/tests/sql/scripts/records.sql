-- Rows as values.
CREATE TABLE a (id int, name char(4), kg numeric(5, 2), tags text[]) DISTRIBUTED BY (id);
CREATE TABLE b (id int, note text) DISTRIBUTED BY (note);
INSERT INTO a VALUES (1, 'x', 1.5, '{a,"b c"}'), (2, NULL, 0, '{}'), (3, 'q"(', NULL, NULL), (NULL, NULL, NULL, NULL), (1, 'x', 1.5, '{a,"b c"}');
INSERT INTO b VALUES (1, ''), (3, 'a,b\'), (NULL, NULL), (4, 'far');
SELECT a::text, row_to_json(a), to_jsonb(a.*), row_to_json(a, true), ROW(a.*, 1), (id, name), md5(a::text) FROM a ORDER BY a;
SELECT ROW(), ROW(NULL::int), ROW(id, ROW(note, ARRAY[ROW(note)])), to_json(ROW(id, ROW(note))), pg_typeof(ROW(1)), pg_typeof(b) = pg_typeof(ROW(1)) FROM b ORDER BY id;
SELECT s, (s).kg, (s).*, s IS NULL, s IS NOT NULL FROM (SELECT id, kg FROM a) s ORDER BY s DESC;
SELECT (r).f1 + 1, (r).f2 FROM (SELECT ROW(id, note) AS r FROM b) t ORDER BY 1;
SELECT (r).f3 FROM (SELECT ROW(id, note) AS r FROM b) t;
SET TIME ZONE 'Asia/Kolkata';
SELECT ROW(timestamptz '2025-01-01 00:00+00'), ARRAY[ROW(timestamptz '2025-01-01 00:00+00')]::text, row_to_json(ROW(timestamptz '2025-01-01 00:00+00'));
RESET TIME ZONE;

-- A row that an outer join did not find is NULL, and a row of NULLs is not.
SELECT a.id, b::text, to_json(b) FROM a LEFT JOIN b ON b.id = a.id OR b.id IS NULL AND a.id = 2 ORDER BY 1, 2;
SELECT a::text, b::text FROM a FULL JOIN b USING (id) ORDER BY 1, 2;
SELECT a.id, count(b), json_agg(b) FROM b RIGHT JOIN a ON a.id = b.id GROUP BY a.id ORDER BY 1;
SELECT x.id, y::text, z::text FROM b x LEFT JOIN (b y LEFT JOIN a z ON z.id = y.id + 1) ON y.id = x.id - 2 WHERE EXISTS (SELECT FROM a WHERE a::text <> coalesce(y::text, '')) ORDER BY 1, 2, 3;
SELECT x.id, s FROM b x LEFT JOIN (SELECT b.* FROM a LEFT JOIN b ON false WHERE a.id = 2) s ON x.id = 1 ORDER BY 1;

-- In a record NULL equals NULL, and numbers go by their values.
SELECT x::text, y::text, x = y, x < y, x IS DISTINCT FROM y FROM b x, b y ORDER BY x, y;
SELECT s = ROW(1, 1.500), ROW(s.*) = ROW(1, 1.5) FROM (SELECT id, kg FROM a) s ORDER BY s;
SELECT a::text, count(*) FROM a GROUP BY a ORDER BY a;
SELECT count(DISTINCT a), count(DISTINCT (kg::float8, tags)), count((id, name)) FROM a;
SELECT DISTINCT (id, name) FROM a ORDER BY 1;
SELECT array_agg((id, note) ORDER BY id), (array_agg(ROW(id, note) ORDER BY note))[2] FROM b;
SELECT (id, lag((id, note)) OVER (ORDER BY id)), CASE WHEN id > 1 THEN (id, 1) END FROM b ORDER BY id;
WITH RECURSIVE walk (n, path, is_cycle) AS (
    SELECT 1, ARRAY[ROW(1, 'a'::text)], false
    UNION ALL SELECT n % 3 + 1, path || ROW(n % 3 + 1, 'a'::text), ROW(n % 3 + 1, 'a'::text) = ANY (path) FROM walk WHERE NOT is_cycle
) SELECT * FROM walk;
SELECT DISTINCT ROW(to_json(id)) FROM b;
SELECT max((id, note)) FROM b;
-- expect: 0A000
SELECT ROW(1) UNION ALL SELECT ROW('a'::text);
-- expect: 0A000
SELECT x = y FROM a x, b y;
-- expect: 0A000
CREATE TABLE c AS SELECT b FROM b;
-- expect: 0A000
SELECT ROW(1, 'a')::b;
-- expect: 0A000
SELECT ROW(ROW(ROW(ROW(ROW(ROW('"'))))));
