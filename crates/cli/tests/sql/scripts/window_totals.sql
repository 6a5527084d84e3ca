-- Aggregates over whole partitions, on enough rows for the planner to group them and join the totals back on.
CREATE TABLE sale (id int, shop int, kind text, paid numeric(10,2), weight float8) DISTRIBUTED BY (id);
CREATE TABLE shop (shop int, town text) DISTRIBUTED REPLICATED;
INSERT INTO sale SELECT i, nullif(i % 50, 7), nullif('kind ' || i % 5, 'kind 3'), nullif(i % 1009, 3) * 0.25, i % 64 FROM generate_series(1, 240000) g(i);
INSERT INTO shop SELECT i, 'town ' || i % 6 FROM generate_series(0, 49) g(i);

SELECT count(*), sum(id) FROM (SELECT id, paid, avg(paid) OVER (PARTITION BY kind) AS mean FROM sale) s WHERE paid > mean;
SELECT sum(total), sum(n), min(last) FROM (SELECT sum(paid) OVER () AS total, count(*) FILTER (WHERE shop > 9) OVER () AS n, max(kind) OVER () AS last FROM sale) s;
SELECT shop, kind, min(n), max(n), max(none) FROM (SELECT shop, kind, count(paid) OVER w AS n, sum(id) FILTER (WHERE id < 0) OVER w AS none FROM sale WINDOW w AS (PARTITION BY shop % 3, kind, kind)) s GROUP BY 1, 2;
SELECT sum(whole), sum(running), sum(alone) FROM (
    SELECT sum(id) OVER (PARTITION BY shop ORDER BY id ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING) AS whole, sum(id) OVER (PARTITION BY kind ORDER BY id) AS running,
        sum(id) OVER (PARTITION BY shop % 2 ROWS CURRENT ROW) AS alone
    FROM sale) s;
-- The input is kept, being a join, or different each time.
SELECT town, count(*), max(total), max(top) FROM (SELECT town, sum(paid) OVER (PARTITION BY town) AS total, max(id) OVER (PARTITION BY kind) AS top FROM sale LEFT JOIN shop USING (shop)) s GROUP BY 1;
SELECT count(*) FROM (SELECT drawn, max(drawn) OVER (PARTITION BY kind) AS top FROM (SELECT kind, random() AS drawn FROM sale) r) s WHERE drawn = top;
SELECT kind, round(stddev(weight)::numeric, 8), round(corr(weight, id % 64 + id % 3)::numeric, 8) FROM sale GROUP BY 1;
SELECT count(*) FROM (SELECT count(*) OVER () FROM sale WHERE id + id < 0) s;
UPDATE sale SET paid = s.top FROM (SELECT id, max(paid) OVER (PARTITION BY shop) AS top FROM sale) s WHERE s.id = sale.id AND s.id % 1000 = 0;
SELECT sum(paid) FROM sale;
