-- ORDER BY decides how a sum of floats is rounded.
CREATE TABLE term (id int, grp int, x float8);
INSERT INTO term SELECT g * 4 + i, g, (ARRAY[1e16, 1, 1, -1e16])[i] FROM generate_series(0, 19) g, generate_series(1, 4) i;
SELECT grp, sum(x ORDER BY abs(x), x), sum(x ORDER BY x), avg(x ORDER BY abs(x), x), count(*) FROM term GROUP BY grp;
SELECT sum(x ORDER BY abs(x), x), sum(x ORDER BY id) FILTER (WHERE grp < 3), count(DISTINCT grp) FROM term;
SELECT grp, sum(x ORDER BY nullif(abs(x), 1) NULLS FIRST, x), sum(DISTINCT x ORDER BY x DESC) FROM term GROUP BY ROLLUP (grp);
-- A sum of real is rounded to a real after each term.
SELECT sum((x / 1e8 + 1)::real ORDER BY id), avg((x / 1e8 + 1)::real ORDER BY id) FROM term;
SELECT grp, sum((x / 1e8 + 1)::real ORDER BY id) FROM term GROUP BY grp;
SELECT id, sum((x / 1e8 + 1)::real) OVER (PARTITION BY grp ORDER BY id) FROM term;
SELECT id, sum((x / 1e8 + 1)::real) OVER (ORDER BY id) FROM term;
SELECT sum(x::real ORDER BY x DESC) FROM (VALUES (3e38), (2e38), (-3e38)) t (x);

-- Several percentiles at once.
SELECT grp, percentile_cont(ARRAY[0.1, NULL, 0.9]) WITHIN GROUP (ORDER BY id) FROM term GROUP BY grp;
SELECT percentile_disc('{1,0.5}'::float8[]) WITHIN GROUP (ORDER BY id::text DESC) FILTER (WHERE x > 0) FROM term;
SELECT percentile_cont(ARRAY[0.5]) WITHIN GROUP (ORDER BY id) FROM term WHERE id < 0;
SELECT percentile_cont(ARRAY[0.5, 2]) WITHIN GROUP (ORDER BY id) FROM term;
