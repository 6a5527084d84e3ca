-- An aggregate in a named window groups its query, though no call uses the window.
SELECT rank() OVER w FROM generate_series(1, 4) WINDOW w AS (ORDER BY count(*));
SELECT 1 FROM generate_series(1, 4) WINDOW w AS (ORDER BY count(*));
SELECT 1 FROM generate_series(1, 4) n WINDOW v AS (PARTITION BY sum(n)), w AS (v ORDER BY 1);
-- expect: 0A000
SELECT n FROM generate_series(1, 2) n WINDOW w AS (PARTITION BY generate_series(1, n));
SELECT (SELECT 1 WINDOW w AS (ORDER BY max(n))) FROM generate_series(1, 4) n;
SELECT n FROM generate_series(1, 2) n WINDOW w AS (ORDER BY (SELECT n), random() ROWS -1 PRECEDING);
SELECT 1 WINDOW w AS (ORDER BY missing);
CREATE VIEW grouped AS SELECT 1 AS one FROM generate_series(1, 4) n WINDOW v AS (PARTITION BY 'a'::text), w AS (v ORDER BY max(n) ROWS '1' PRECEDING);
SELECT * FROM grouped;
