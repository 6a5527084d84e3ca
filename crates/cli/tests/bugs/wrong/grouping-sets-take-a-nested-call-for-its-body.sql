-- A function and its spelled-out body are both keys of grouping sets. Inside a larger expression, one is taken for the other.
-- PostgreSQL tells them apart, if it does not inline the function.
CREATE TABLE charge (id int, kilos int) DISTRIBUTED BY (id);
INSERT INTO charge SELECT i, i % 4 FROM generate_series(1, 10) i;
CREATE FUNCTION label(kilos int) RETURNS text LANGUAGE sql IMMUTABLE AS $$ SELECT 'band ' || kilos / 2 $$;

SELECT coalesce(label(kilos), 'all'), 'band ' || kilos / 2, count(*) FROM charge GROUP BY GROUPING SETS (label(kilos), 'band ' || kilos / 2);
SELECT label(kilos), coalesce('band ' || kilos / 2, 'all'), count(*) FROM charge GROUP BY GROUPING SETS (label(kilos), 'band ' || kilos / 2);
