-- Windows of which only the first ranks are wanted, on enough rows for a partition top-N to drop most of them beforehand.
CREATE TABLE score (id int, player int, team text, points int, prize numeric(30,2), pace float8, name text) DISTRIBUTED BY (id);
INSERT INTO score
SELECT i, nullif(i % 9000, 7), 'team ' || i % 5, nullif(i * 7919 % 101, 3), (i * 31 % 1009 - 500) * CASE WHEN i % 2 = 0 THEN 1e17 ELSE 0.01 END,
    CASE WHEN i % 997 = 0 THEN 'NaN'::float8 ELSE (i % 777 - 300) / 7.0 END, left(md5(i::text), i % 12)
FROM generate_series(1, 120000) g(i);

SELECT count(*), sum(id) FROM (SELECT id, row_number() OVER (PARTITION BY player ORDER BY points, id) AS n FROM score) r WHERE n = 1;
SELECT count(*), sum(id), sum(n) FROM (SELECT id, row_number() OVER (PARTITION BY player ORDER BY id DESC) AS n FROM score) r WHERE n <= 3;
SELECT count(*), sum(id), sum(n) FROM (SELECT id, rank() OVER (PARTITION BY player % 50, team ORDER BY points DESC) AS n FROM score) r WHERE n < 9;
SELECT count(*), sum(id), sum(n) FROM (SELECT id, dense_rank() OVER (PARTITION BY team ORDER BY points NULLS FIRST) AS n FROM score) r WHERE n <= 4;
SELECT count(*), sum(id), sum(n) FROM (SELECT id, dense_rank() OVER (PARTITION BY team ORDER BY prize DESC) AS n FROM score) r WHERE n <= 255;
SELECT count(*), sum(id), sum(n) FROM (SELECT id, rank() OVER (PARTITION BY points ORDER BY prize, id) AS n FROM score) r WHERE n <= 2;
SELECT count(*), sum(id), sum(n) FROM (SELECT id, dense_rank() OVER (ORDER BY pace DESC) AS n FROM score) r WHERE n <= 2;
SELECT count(*), sum(id), sum(n) FROM (SELECT id, dense_rank() OVER (PARTITION BY team ORDER BY name DESC) AS n FROM score) r WHERE n <= 5;
SELECT count(*), sum(id) FROM (SELECT id, rank() OVER (PARTITION BY id / 2, name ORDER BY points::numeric / 3) AS n FROM score) r WHERE n = 1;
SELECT count(*), sum(id) FROM (SELECT DISTINCT ON (player) id FROM score ORDER BY player, pace DESC, id) r;
