-- An outer WHERE on a subquery that draws, or on a `currval` to the left of one, was tested before the list's other calls.
CREATE SEQUENCE s;
CREATE SEQUENCE other;
SELECT * FROM (SELECT nextval('s') AS n, (SELECT nextval('other') + 0 * t.id) AS b FROM generate_series(1, 5) t (id)) q WHERE b > 3;
-- expect: 0A000
SELECT * FROM (SELECT currval('other') AS c, (SELECT nextval('other')) AS b, nextval('s') AS n) q WHERE c IS NULL;
SELECT currval('s'), currval('other');
