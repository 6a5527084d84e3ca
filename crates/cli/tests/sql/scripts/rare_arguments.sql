-- Arguments that are seldom given: a NULL count of tiles, days in an offset of times, zeros after V, ANY over jsonb.
SELECT id, ntile(tiles) OVER (PARTITION BY id % 2 ORDER BY id)
FROM (SELECT g AS id, CASE WHEN g > 5 THEN 3 - g / 12 * 9 END AS tiles FROM generate_series(1, 14) g) s ORDER BY id;
SELECT id, ntile(NULL) OVER (ORDER BY id) FROM generate_series(1, 2) id ORDER BY id;
SELECT at, count(*) OVER (ORDER BY at DESC RANGE BETWEEN interval '-1 month 1 hour' PRECEDING AND interval '2 days' FOLLOWING)
FROM (VALUES (time '01:00'), ('02:00'), ('23:00')) pickup (at) ORDER BY at;
SELECT at, count(*) OVER (ORDER BY at RANGE interval '1 day -1 hour' PRECEDING) FROM (VALUES (time '01:00')) pickup (at);
SELECT picture, to_char(1.25, picture), to_char(-3, picture), to_char(0.004::float8, picture), to_char(0, picture)
FROM unnest(ARRAY['9V90', '9V990', '99V099', 'FM9V990', 'S9V0', '9V0S', 'V09', '0V9']) picture ORDER BY 1;
SELECT '50'::jsonb < ALL (ARRAY['60', '100', '9', '70']::jsonb[]), '50'::jsonb >= ANY (ARRAY['100', '9', '700', NULL]::jsonb[]);
SELECT '50'::jsonb > ALL (ARRAY(SELECT to_jsonb(g) FROM generate_series(1, 5) g) || '9'::jsonb);
SELECT jsonb_object_agg(DISTINCT 'k', nullif(g % 2, 0)) FILTER (WHERE g = 40) FROM generate_series(1, 80) g;
SELECT to_number('1234', '99V09'), to_number('1234', '999V0');
SELECT 1 || ALL (SELECT 'a');
SELECT sides::numeric[], cardinality(sides::numeric[]) FROM (VALUES (ARRAY[1, 2])) parcel (sides) GROUP BY sides::numeric[];
