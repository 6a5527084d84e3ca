-- The ORDER BY of a subquery that makes an array did not hold for its elements, once a join or a look-up had moved them.
CREATE TABLE article (id int PRIMARY KEY, name text) DISTRIBUTED BY (id);
INSERT INTO article SELECT i, 'article ' || i FROM generate_series(1, 50000) i;
CREATE TABLE sale (article int, amount int) DISTRIBUTED BY (article);
INSERT INTO sale SELECT i, i * 7 % 31 FROM generate_series(1, 30) i;
ANALYZE;

SELECT x, (SELECT name FROM article WHERE id = x) -- ordered
FROM unnest(ARRAY(SELECT article FROM sale ORDER BY amount DESC)) x;
SELECT x, (SELECT name FROM article WHERE id = x) -- ordered
FROM unnest(ARRAY(SELECT article FROM sale ORDER BY amount DESC)) x LIMIT 12 OFFSET 2;
SELECT place, name -- ordered
FROM unnest(ARRAY(SELECT article FROM sale ORDER BY amount LIMIT 11)) WITH ORDINALITY best(id, place) JOIN article USING (id);
SELECT x, (SELECT name FROM article WHERE id = x) -- ordered
FROM unnest((SELECT array_agg(article ORDER BY amount) FROM sale)) x;
SELECT x, (SELECT name FROM article WHERE id = x) -- ordered
FROM (SELECT unnest(ARRAY(SELECT article FROM sale ORDER BY amount)) AS x) best;
