-- A set above a sorted limit keeps the limit's order, wherever a column is fetched late.
CREATE TABLE t (id int, k int, x text) DISTRIBUTED BY (id);
INSERT INTO t SELECT id, id % 7, md5(id::text) FROM generate_series(1, 300) id;
CREATE VIEW first_rows AS SELECT * FROM t ORDER BY x LIMIT 9;

-- Each multiple of three forces a fetch at another step. The comments have the rows compared in order.
SET ledgerline.exaggeration = 3;
SELECT id * 2 + generate_series(0, k % 2) AS id, k FROM first_rows /* order by */;
SET ledgerline.exaggeration = 6;
SELECT id * 2 + generate_series(0, k % 2) AS id, k FROM first_rows /* order by */;
SET ledgerline.exaggeration = 9;
SELECT id * 2 + generate_series(0, k % 2) AS id, k FROM first_rows /* order by */;
SET ledgerline.exaggeration = 12;
SELECT id * 2 + generate_series(0, k % 2) AS id, k FROM first_rows /* order by */;
SET ledgerline.exaggeration = 15;
SELECT id * 2 + generate_series(0, k % 2) AS id, k FROM first_rows /* order by */;
SET ledgerline.exaggeration = 18;
SELECT id * 2 + generate_series(0, k % 2) AS id, k FROM first_rows /* order by */;
SET ledgerline.exaggeration = 21;
SELECT id * 2 + generate_series(0, k % 2) AS id, k FROM first_rows /* order by */;
SET ledgerline.exaggeration = 24;
SELECT id * 2 + generate_series(0, k % 2) AS id, k FROM first_rows /* order by */;
