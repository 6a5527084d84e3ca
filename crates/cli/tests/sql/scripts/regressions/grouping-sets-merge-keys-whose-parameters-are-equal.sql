-- Two keys of grouping sets were taken for one if they were equal once parameters had their values, and functions their bodies.
-- So a subtotal showed a key that its set leaves out, GROUPING called it a detail row, and GROUP BY DISTINCT dropped it.
CREATE TABLE charge (id int, at timestamp, kilos int, amount numeric(8, 2)) DISTRIBUTED BY (id);
INSERT INTO charge SELECT i, timestamp '2023-11-01' + i * interval '9 days', i % 7, i * 1.25 FROM generate_series(1, 40) i;

PREPARE report(text, text) AS
SELECT date_trunc($1, at), date_trunc($2, at), grouping(date_trunc($1, at)), grouping(date_trunc($2, at)), sum(amount)
FROM charge GROUP BY ROLLUP (date_trunc($1, at), date_trunc($2, at));
EXECUTE report('year', 'month');
EXECUTE report('year', 'year');
PREPARE bands(int) AS SELECT c.kilos / $1, kilos / 2, count(*) FROM charge c GROUP BY DISTINCT CUBE (kilos / $1, c.kilos / 2);
EXECUTE bands(2);
PREPARE hidden(int, int) AS SELECT kilos / $2, count(*) FROM charge GROUP BY GROUPING SETS (kilos / $1, kilos / $2) HAVING grouping(kilos / $1) = 0;
EXECUTE hidden(2, 2);

CREATE FUNCTION by_bands(a int, b int) RETURNS TABLE (x int, y int, total numeric) LANGUAGE sql AS
'SELECT kilos / a, kilos / b, sum(amount) FROM charge GROUP BY GROUPING SETS (kilos / a, kilos / $2)';
SELECT * FROM by_bands(2, 2);
SELECT id, b.* FROM charge, by_bands(id, id) b WHERE id < 3;
CREATE FUNCTION ranked_bands(a int, b int) RETURNS TABLE (x int, y int, by_x bigint, by_y bigint) LANGUAGE sql AS
'SELECT kilos / a, kilos / b, rank() OVER (ORDER BY kilos / a), rank() OVER (ORDER BY kilos / b) FROM charge GROUP BY ROLLUP (kilos / a, kilos / b)';
SELECT * FROM ranked_bands(2, 2);
CREATE FUNCTION first_bands(a int, b int) RETURNS TABLE (x int, total numeric) LANGUAGE sql AS
'SELECT kilos / a, sum(amount) FROM charge GROUP BY GROUPING SETS (kilos / a, kilos / b) ORDER BY kilos / b DESC NULLS LAST LIMIT 2';
SELECT * FROM first_bands(2, 2);
CREATE FUNCTION by_periods(a text, b text) RETURNS TABLE (x timestamp, y timestamp, total numeric) LANGUAGE plpgsql AS $$ BEGIN
    RETURN QUERY SELECT date_trunc(a, at), date_trunc(b, at), sum(amount) FROM charge GROUP BY ROLLUP (date_trunc(a, at), date_trunc(b, at));
END $$;
SELECT * FROM by_periods('year', 'year');

CREATE FUNCTION billed(kilos int) RETURNS int LANGUAGE sql AS 'SELECT kilos';
SELECT kilos, billed(kilos), grouping(billed(kilos)), count(*) FROM charge GROUP BY GROUPING SETS (kilos, billed(kilos));
-- PostgreSQL inlines neither of these, so no key stands for a part of their bodies.
CREATE FUNCTION label(kilos int) RETURNS text LANGUAGE sql IMMUTABLE AS $$ SELECT 'band ' || kilos / 2 $$;
CREATE FUNCTION band(kilos int) RETURNS int LANGUAGE sql STRICT AS 'SELECT coalesce(kilos / 2, -1)';
SELECT label(kilos), band(kilos), label(kilos / 2), count(*) FROM charge GROUP BY GROUPING SETS (kilos / 2, kilos);

-- These were right. A key is the same however its columns are spelled.
PREPARE spelled(int) AS SELECT kilos / $1, coalesce(c.kilos / $1, -1), count(*) FROM charge c GROUP BY DISTINCT ROLLUP (kilos / $1, c.kilos / $1);
EXECUTE spelled(2);
SELECT coalesce(label(kilos), 'all'), grouping(label(c.kilos)), count(*) FROM charge c GROUP BY ROLLUP (label(kilos));
