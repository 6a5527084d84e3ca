-- A function and its spelled-out body are both keys of grouping sets. Inside a larger expression, one was taken for the other.
-- PostgreSQL tells them apart, if it does not inline the function.
CREATE TABLE charge (id int, kilos int) DISTRIBUTED BY (id);
INSERT INTO charge SELECT i, i % 4 FROM generate_series(1, 10) i;
CREATE FUNCTION label(kilos int) RETURNS text LANGUAGE sql IMMUTABLE AS $$ SELECT 'band ' || kilos / 2 $$;

SELECT coalesce(label(kilos), 'all'), 'band ' || kilos / 2, count(*) FROM charge GROUP BY GROUPING SETS (label(kilos), 'band ' || kilos / 2);
SELECT label(kilos), coalesce('band ' || kilos / 2, 'all'), count(*) FROM charge GROUP BY GROUPING SETS (label(kilos), 'band ' || kilos / 2);
SELECT label(kilos), count(*) FROM charge GROUP BY GROUPING SETS ('band ' || kilos / 2, label(kilos)) HAVING 'band ' || kilos / 2 IS NULL;
SELECT 'band ' || kilos / 2, count(*) FROM charge GROUP BY GROUPING SETS (label(kilos), kilos);
CREATE FUNCTION caption(kilos int) RETURNS text LANGUAGE sql IMMUTABLE AS $$ SELECT 'band ' || kilos / 2 $$;
SELECT upper(label(kilos)), upper(caption(kilos)), count(*) FROM charge GROUP BY ROLLUP (label(kilos), caption(kilos));

-- These were right. A function that is inlined finds the key for a call in its body.
CREATE FUNCTION shown(kilos int) RETURNS text LANGUAGE sql STABLE AS $$ SELECT coalesce(label(kilos), 'all') $$;
CREATE FUNCTION same(kilos int) RETURNS text LANGUAGE sql IMMUTABLE AS $$ SELECT label(kilos) $$;
SELECT shown(kilos), same(kilos), count(*) FROM charge GROUP BY GROUPING SETS (label(kilos), kilos);
-- Nor is that call taken for its body.
CREATE FUNCTION marked(kilos int) RETURNS text LANGUAGE sql IMMUTABLE AS $$ SELECT label(kilos) || '!' $$;
SELECT shown(kilos), marked(kilos), count(*) FROM charge GROUP BY GROUPING SETS ('band ' || kilos / 2, kilos);
SELECT shown(kilos + 1), marked(kilos + 1), count(*) FROM charge GROUP BY GROUPING SETS (label(kilos + 1), kilos + 1, kilos);
