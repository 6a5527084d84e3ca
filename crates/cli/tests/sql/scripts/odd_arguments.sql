-- Unusual arguments and forms, which get PostgreSQL's answer or are refused.
SELECT format_type(1700, 2490371), format_type(1231, 2490371), format_type(1700, 65536004), format_type(26, 1), format_type(1028, 1);
SELECT t, m, format_type(t, m) FROM unnest('{16,17,18,19,20,22,25,701,1009,1014,1042,1043,1082,1083,1184,1700,2950}'::oid[]) t, unnest(ARRAY[NULL, -2, -1, 0, 4, 5, 300]) m;
-- expect: 0A000
SELECT format_type(869, NULL);
-- expect: 0A000
SELECT format_type(1041, NULL);
-- expect: 0A000
SELECT format_type(600, 100);
-- expect: 0A000
SELECT format_type(1186, 2147418115);
SELECT interval '1.999999999999999999 days'::text, interval '-1.999999999999999999 days'::text, interval '1.5 days'::text, interval '1.999999999999999999 weeks'::text;
SELECT n, pg_encoding_to_char(n) FROM generate_series(-1, 43) n;
SELECT n, pg_char_to_encoding(pg_encoding_to_char(n)), pg_char_to_encoding('utf-8') FROM generate_series(0, 41) n;
-- expect: 0A000
SELECT pg_char_to_encoding('unicode');
SELECT * FROM pg_get_keywords();
-- expect: 0A000
SELECT (1, 2) IN ((2, 3), NULL);
SELECT (1, 2) IN ((2, 3), (1, 2, 3));
SELECT decode('padded==', 'base64'), decode('padded1=', 'base64'), decode('MTIz/A+=', 'base64');
SELECT decode('padded', 'base64');
SELECT decode('p===', 'base64');
-- expect: 0A000
SELECT decode('YQ==YQ==', 'base64');
-- expect: 0A000
WITH RECURSIVE t(n) AS (SELECT 1 UNION ALL (SELECT n + 1 FROM t WHERE n < 10 EXCEPT SELECT 4)) SELECT * FROM t;
-- expect: 0A000
WITH RECURSIVE t(n) AS (SELECT 1 UNION SELECT max(n) FROM (SELECT n FROM t) s) SELECT * FROM t;
-- expect: 0A000
WITH RECURSIVE t(n) AS (SELECT 1 UNION (WITH s AS (TABLE t) SELECT n FROM (VALUES (1)) v(k) LEFT JOIN s ON n = k)) SELECT * FROM t;
WITH RECURSIVE t(n) AS (SELECT 1 UNION SELECT max(n) FROM t) SELECT * FROM t;
WITH RECURSIVE t(n) AS (SELECT 1 UNION SELECT n FROM (VALUES (1)) v(k) LEFT JOIN t ON n = k) SELECT * FROM t;
