-- A function that PostgreSQL does not inline is computed from its arguments, though its body equals another key.
CREATE TABLE sale (region text, k int, n int);
INSERT INTO sale VALUES ('a', 1, 1), ('b', 2, 2);
CREATE FUNCTION plain(x text) RETURNS text LANGUAGE sql AS $$ SELECT coalesce(x, 'Total') $$;
CREATE FUNCTION by_from(x text) RETURNS text LANGUAGE sql AS $$ SELECT y FROM (SELECT coalesce(x, 'Total') y) q $$;
CREATE FUNCTION by_with(x text) RETURNS text LANGUAGE sql AS $$ WITH w AS (SELECT coalesce(x, 'Total') y) SELECT y FROM w $$;
SELECT by_from(region), sum(n) FROM sale GROUP BY ROLLUP (region, coalesce(region, 'Total'));
SELECT by_with(region), plain(region) FROM sale GROUP BY ROLLUP (region, plain(region));
SELECT by_with(region), by_from(region) FROM sale GROUP BY CUBE (region, by_from(region));
SELECT by_from(region), sum(n) FROM sale GROUP BY ROLLUP (region);
SELECT by_from(region), grouping(by_from(region)), sum(n) FROM sale GROUP BY ROLLUP (by_from(region));
SELECT by_from(upper(region)) || '!' AS label, sum(n) FROM sale GROUP BY ROLLUP (upper(region));

-- A body groups by one of two parameters that are given the same column.
CREATE FUNCTION pair(x int, y int) RETURNS TABLE (a int, b int) LANGUAGE sql AS $$ SELECT x, y + 0 FROM sale GROUP BY ROLLUP (x) $$;
SELECT p.* FROM sale, pair(k, k) p;
