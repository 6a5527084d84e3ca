-- A running total does not fail for rows that no outer row asks for.
CREATE TABLE reading (at int, level float8) DISTRIBUTED BY (at);
INSERT INTO reading SELECT n, CASE WHEN n > 90 THEN 1e308 ELSE n END FROM generate_series(1, 100) n;
CREATE TABLE asked AS SELECT n AS at FROM generate_series(1, 50) n DISTRIBUTED BY (at);
SELECT at, (SELECT sum(level) FROM reading r WHERE r.at <= a.at) FROM asked a ORDER BY at;
SELECT a.at, sum(level) FROM asked a JOIN reading r ON r.at <= a.at GROUP BY 1 ORDER BY 1;
SELECT at, (SELECT sum(level) FROM reading r WHERE r.at <= 2 * a.at) FROM asked a;
DROP TABLE reading, asked;
