-- Plans that compute more, or less, than a statement spells out must give its rows and its errors.

CREATE TABLE sale (id int, shop int, price int, units int, note text) DISTRIBUTED BY (id);
INSERT INTO sale SELECT n, n % 7, n % 1000, CASE WHEN n % 7 = 6 THEN 0 ELSE 1 + n % 3 END, CASE WHEN n % 7 = 6 THEN 'n/a' ELSE (n % 9)::text END
FROM generate_series(1, 20000) n;
CREATE TABLE shop (shop int, town text) DISTRIBUTED BY (shop);
INSERT INTO shop SELECT n, 'town of ' || repeat('x', 30) || n % 3 FROM generate_series(0, 5) n;
SET ledgerline.exaggeration = 1;

-- Only the sales of shop 6 divide by zero, and the join drops them.
SELECT town, sum(price / units) FROM sale JOIN shop ON sale.shop + 0 = shop.shop GROUP BY town ORDER BY town;
SELECT town, sum(note::int) FROM sale JOIN shop ON sale.shop + 0 = shop.shop GROUP BY town ORDER BY town;
SELECT sum(price / units) FROM sale JOIN shop ON sale.shop + 0 = shop.shop;
SELECT sum(date_part(CASE note WHEN 'n/a' THEN 'timezone' ELSE 'day' END, timestamp '2025-01-07')) FROM sale JOIN shop ON sale.shop + 0 = shop.shop;
CREATE TABLE mart AS SELECT town, sum(price / units) AS mean FROM sale JOIN shop ON sale.shop + 0 = shop.shop GROUP BY town;
INSERT INTO mart SELECT town, sum(price / units) FROM sale JOIN shop ON sale.shop + 0 = shop.shop GROUP BY town;
SELECT * FROM mart ORDER BY town;
SELECT town, sum(price / units) FROM sale LEFT JOIN shop ON sale.shop + 0 = shop.shop GROUP BY town ORDER BY town;

-- A shared WITH query guards its readers' casts, whether it is kept or copied.
WITH open AS (SELECT id, note FROM sale JOIN shop ON sale.shop + 0 = shop.shop)
SELECT count(*) FROM open a JOIN open b ON a.id = b.id + 7 WHERE a.note::int > 3 AND b.note::int < 5 AND a.id < 500;

-- A merged grouping has only the groups of its own rows, and one without keys always has its row.
SELECT shop, a.n, b.n, c.top FROM (SELECT shop, count(*) AS n FROM sale WHERE units = 0 GROUP BY 1) a
FULL JOIN (SELECT shop, count(*) FILTER (WHERE price < 0) AS n FROM sale WHERE shop < 3 GROUP BY 1) b USING (shop)
FULL JOIN (SELECT shop, max(note) AS top FROM sale WHERE id = 4 GROUP BY 1) c USING (shop) ORDER BY 1;
SELECT (SELECT count(*) FROM sale WHERE price < 0), (SELECT sum(price) FROM sale WHERE price < 0), (SELECT avg(units) FROM sale WHERE note = '3');
SELECT town, count(*) FROM sale JOIN shop USING (shop) WHERE price < 9 AND town LIKE '%1' GROUP BY town
UNION ALL SELECT town, min(price) FROM sale JOIN shop USING (shop) WHERE price > 990 GROUP BY town ORDER BY 1, 2;
SELECT x.shop, count(*) FROM sale x JOIN sale y ON x.id = y.price WHERE x.units = 1 GROUP BY 1
UNION ALL SELECT x.shop, count(*) FROM sale x JOIN sale y ON x.id = y.price WHERE y.units = 1 GROUP BY 1 ORDER BY 1, 2;

-- The plan that replaces a failed speculative subquery does not speculate in another way.
SELECT sum((SELECT sum(price / units) FROM sale WHERE sale.shop = shop.shop)) FROM shop;
SELECT shop, (SELECT sum(price / units) FROM sale WHERE sale.shop + 0 = shop.shop) FROM shop ORDER BY 1;

-- A cascade reaches a join whose table is built on one segment, of the keys that the sales name.
CREATE TABLE band AS SELECT n AS price, n / 7 AS band, repeat(md5(n::text), 9) AS body FROM generate_series(0, 999) n DISTRIBUTED BY (price);
ANALYZE;
SET ledgerline.exaggeration = 29;
SELECT shop, n FROM shop JOIN (SELECT band, count(greatest(units, band)) AS n FROM sale JOIN band USING (price) GROUP BY 1) b ON band = shop
WHERE town LIKE '%1' ORDER BY 1;
SELECT shop, n FROM shop JOIN (SELECT band, count(nullif(body, note)) AS n FROM sale JOIN band USING (price) GROUP BY 1) b ON band = shop
WHERE town LIKE '%1' ORDER BY 1;
