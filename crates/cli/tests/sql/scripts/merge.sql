-- MERGE.
CREATE TABLE stock (item int PRIMARY KEY, name text NOT NULL DEFAULT 'unnamed', held int CHECK (held >= 0), price numeric(8,2));
INSERT INTO stock SELECT n, 'item ' || n, n % 10, n * 1.5 FROM generate_series(1, 3000) n;
CREATE TABLE moves (ref int, item bigint, change int) DISTRIBUTED BY (ref);
INSERT INTO moves SELECT n, n * 2, n % 7 - 3 FROM generate_series(1, 2000) n;
MERGE INTO stock s USING moves m ON s.item = m.item
WHEN MATCHED AND s.held + m.change <= 0 THEN DELETE
WHEN MATCHED AND m.change = 0 THEN DO NOTHING
WHEN MATCHED AND m.change > 0 THEN UPDATE SET held = s.held + m.change, price = price * 2
WHEN MATCHED THEN UPDATE SET (held, name) = (held + change, DEFAULT)
WHEN NOT MATCHED AND change > 2 THEN INSERT VALUES (m.item, 'new ' || ref, change)
WHEN NOT MATCHED AND change > 0 THEN INSERT (held, item) VALUES (change, item);
SELECT count(*), sum(item), sum(held), sum(price), count(DISTINCT name), md5(string_agg(name, ',' ORDER BY item)) FROM stock;

-- With the files patched in place, the rows that the same statement deletes must stay deleted.
SET ledgerline.force_encodings = on;
MERGE INTO stock USING generate_series(1, 3000) n ON item = n
WHEN MATCHED AND n % 5 = 0 THEN DELETE WHEN MATCHED AND n % 5 < 3 THEN UPDATE SET held = n;
RESET ledgerline.force_encodings;
SELECT count(*), sum(item), sum(held), sum(price) FROM stock;

-- Each kind of clause alone, other sources, and subqueries.
MERGE INTO stock USING (VALUES (1), (2), (-5)) v(i) ON item = i WHEN MATCHED THEN DELETE;
MERGE INTO stock USING (VALUES (3), (-5)) v(i) ON item = i WHEN NOT MATCHED THEN INSERT VALUES (i);
MERGE INTO stock USING (SELECT 3 AS i) v ON item = i WHEN MATCHED THEN UPDATE SET item = -3, held = (SELECT max(change) FROM moves WHERE ref < i * 2);
MERGE INTO stock USING (SELECT 3 AS i) v ON item = i WHEN MATCHED THEN DO NOTHING WHEN NOT MATCHED THEN DO NOTHING;
MERGE INTO stock USING (SELECT 3 AS i WHERE false) v ON item = i WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (i);
WITH few AS (SELECT * FROM moves WHERE ref < 40)
MERGE INTO stock s USING few a JOIN few b USING (ref) ON s.item = a.item AND b.change <> 1 AND EXISTS (SELECT FROM few WHERE ref = s.held)
WHEN MATCHED AND s.held IN (SELECT change FROM few) THEN UPDATE SET (name, price) = (SELECT 'of ' || ref, b.change)
WHEN NOT MATCHED AND 10 / (ref - 50) = 0 THEN INSERT (item, held) VALUES (-100 - ref, (SELECT count(*) FROM few));
MERGE INTO stock s USING stock t ON s.item = t.item + 1 WHEN MATCHED AND t.item < 30 THEN UPDATE SET held = t.held;
SELECT * FROM stock WHERE item < 90 ORDER BY item;
-- A clause's condition is not evaluated for rows of the other kind.
MERGE INTO stock USING (VALUES (-3, 1), (-77777, 0)) v(i, d) ON item = i WHEN MATCHED AND 1 / d = 1 THEN UPDATE SET held = 9;

-- A row may be changed once, and may be matched any number of times.
MERGE INTO stock USING (VALUES (-3), (-3)) v(i) ON item = i WHEN MATCHED THEN UPDATE SET held = 1;
MERGE INTO stock USING (VALUES (-3), (-3)) v(i) ON item = i WHEN MATCHED THEN DELETE;
MERGE INTO stock USING (VALUES (-3, 1), (-3, 2)) v(i, j) ON item = i WHEN MATCHED AND j = 1 THEN DELETE WHEN MATCHED THEN UPDATE SET held = 1;
MERGE INTO stock USING (VALUES (-3, 1), (-3, 2)) v(i, j) ON item = i WHEN MATCHED AND j = 2 THEN UPDATE SET held = j;
MERGE INTO stock USING (VALUES (-9), (-9)) v(i) ON item = i WHEN NOT MATCHED THEN INSERT VALUES (i);
MERGE INTO stock USING (VALUES (-3)) v(i) ON item = i WHEN MATCHED THEN UPDATE SET held = -1;
MERGE INTO stock USING (VALUES (-3)) v(i) ON item = i WHEN MATCHED THEN UPDATE SET item = -5;
MERGE INTO stock USING (VALUES (-4)) v(i) ON item = i WHEN NOT MATCHED THEN INSERT DEFAULT VALUES;
SELECT * FROM stock WHERE item BETWEEN -9 AND 0 ORDER BY item;

-- Replicated and random targets.
CREATE TABLE rates (code int, rate int) DISTRIBUTED REPLICATED;
CREATE TABLE loose (code int, rate int) DISTRIBUTED RANDOMLY;
INSERT INTO rates SELECT n, n FROM generate_series(1, 100) n;
INSERT INTO loose SELECT * FROM rates;
MERGE INTO rates USING (SELECT * FROM moves WHERE false) m ON code = item WHEN MATCHED THEN UPDATE SET rate = 0 WHEN NOT MATCHED THEN INSERT VALUES (item, ref);
MERGE INTO rates USING (VALUES (500), (501)) m (n) ON false WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (n, n);
MERGE INTO rates USING (SELECT NULL::int) m (n) ON code = n WHEN MATCHED THEN UPDATE SET rate = 0 WHEN NOT MATCHED THEN INSERT VALUES (502, n);
MERGE INTO rates USING moves ON false WHEN MATCHED THEN DELETE;
MERGE INTO loose USING (VALUES (500), (501)) m (n) ON false WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (n, n);
MERGE INTO rates USING moves ON code = item WHEN MATCHED AND change < 0 THEN DELETE WHEN MATCHED THEN UPDATE SET rate = change WHEN NOT MATCHED AND ref < 80 THEN INSERT VALUES (item, ref);
MERGE INTO loose USING moves ON code = item WHEN MATCHED AND change < 0 THEN DELETE WHEN MATCHED THEN UPDATE SET rate = change WHEN NOT MATCHED AND ref < 80 THEN INSERT VALUES (item, ref);
MERGE INTO rates USING (VALUES (1), (999)) v(i) ON code = i WHEN MATCHED THEN UPDATE SET rate = 0 WHEN NOT MATCHED THEN INSERT VALUES (i, 0);
SELECT count(*), sum(r.rate), sum(l.rate) FROM loose l FULL JOIN rates r USING (code);
SELECT count(*), sum(rate) FROM moves JOIN rates ON code = ref;

-- Mistakes.
MERGE INTO stock USING stock ON true WHEN MATCHED THEN DELETE;
MERGE INTO stock s USING moves m ON s.item = m.item WHEN MATCHED THEN DELETE WHEN MATCHED AND held = 1 THEN DELETE;
MERGE INTO stock s USING moves m ON s.item = m.item WHEN NOT MATCHED AND s.held = 1 THEN DO NOTHING;
MERGE INTO stock s USING moves m ON s.item = m.item WHEN NOT MATCHED THEN INSERT VALUES (held);
MERGE INTO stock s USING moves m ON s.item = m.item WHEN NOT MATCHED THEN INSERT (item) VALUES (1, 2);
MERGE INTO stock s USING moves m ON s.item = m.item WHEN MATCHED THEN UPDATE SET held = 1, held = 2;
MERGE INTO stock s USING moves m ON s.item = m.item WHEN MATCHED THEN UPDATE SET held = item;
MERGE INTO stock s USING moves m ON s.item = m.item WHEN MATCHED AND count(*) > 1 THEN DELETE;
-- PostgreSQL 15 forgets to check this.
-- expect: 42804
MERGE INTO stock s USING moves m ON s.item WHEN MATCHED THEN DELETE;
MERGE INTO stock s USING (SELECT s.item) m ON true WHEN MATCHED THEN DELETE;
PREPARE restock (int, int) AS MERGE INTO stock USING (SELECT $1 AS i) v ON item = i WHEN MATCHED THEN UPDATE SET held = $2 WHEN NOT MATCHED THEN INSERT (item, held) VALUES (i, $2);
EXECUTE restock (-500, 1);
EXECUTE restock (-500, 2);
SELECT * FROM stock WHERE item = -500;

-- Writes inside WITH. Every part sees the rows as they were, and runs in full.
CREATE TABLE archive (LIKE stock INCLUDING ALL);
WITH gone AS (DELETE FROM stock WHERE item % 11 = 0 RETURNING *) INSERT INTO archive SELECT * FROM gone;
WITH raised AS (UPDATE stock SET price = price + 1 WHERE item BETWEEN 100 AND 120 RETURNING item, price)
SELECT item, raised.price, stock.price FROM raised JOIN stock USING (item) ORDER BY item DESC;
WITH unread AS (INSERT INTO archive VALUES (-1)), limited AS (INSERT INTO archive SELECT -n FROM generate_series(2, 9) n RETURNING item)
SELECT item < 0 FROM limited LIMIT 1;
WITH never_read AS (DELETE FROM archive WHERE item = -9 RETURNING 1) SELECT 1 LIMIT 0;
WITH no_rows AS (DELETE FROM archive WHERE item = -8 RETURNING 1) SELECT * FROM no_rows WHERE false;
WITH chosen AS (SELECT item FROM archive WHERE item < -5), a AS (DELETE FROM archive USING chosen WHERE archive.item = chosen.item RETURNING archive.item),
    b AS (INSERT INTO archive SELECT item * 100 FROM a RETURNING item)
SELECT (SELECT count(*) FROM chosen), sum(item) FROM b;
-- A row that two parts would change is changed once.
WITH a AS (DELETE FROM archive WHERE item IN (-1, -2) RETURNING 1), b AS (DELETE FROM archive WHERE item IN (-2, -3) RETURNING 1)
SELECT (SELECT count(*) FROM a) + (SELECT count(*) FROM b);
SET ledgerline.force_encodings = on;
WITH a AS (UPDATE stock SET held = 77 WHERE item % 3 = 0 RETURNING item), b AS (UPDATE stock SET held = 77 WHERE item % 3 < 2 RETURNING item),
    c AS (DELETE FROM stock WHERE item % 3 = 2 AND item % 4 = 0 RETURNING item)
SELECT count(*), count(DISTINCT item) FROM (TABLE a UNION ALL TABLE b UNION ALL TABLE c) all_three;
RESET ledgerline.force_encodings;
WITH a AS (INSERT INTO archive VALUES (-50)) INSERT INTO archive VALUES (-50);
WITH updated AS (UPDATE archive SET held = 1 WHERE item IN (-4, -60) RETURNING item)
INSERT INTO archive SELECT i FROM (VALUES (-4), (-60)) v(i) WHERE i NOT IN (TABLE updated) RETURNING item;
WITH gone AS (DELETE FROM rates WHERE code < 10 RETURNING code, rate)
MERGE INTO loose USING gone ON loose.code = gone.code WHEN MATCHED THEN UPDATE SET rate = -gone.rate;
CREATE TABLE taken AS WITH gone AS (DELETE FROM loose WHERE code < 20 RETURNING *) SELECT * FROM gone;
SELECT * FROM taken ORDER BY code;
SELECT * FROM archive WHERE item < 0 ORDER BY item;
SELECT count(*), sum(item), sum(held), sum(price), (SELECT count(*) FROM archive), (SELECT count(*) FROM rates) FROM stock;
WITH a AS (DELETE FROM archive) SELECT * FROM a;
SELECT * FROM (WITH a AS (DELETE FROM archive RETURNING *) SELECT * FROM a) nested;
INSERT INTO archive WITH a AS (DELETE FROM stock RETURNING *) SELECT * FROM a;
CREATE VIEW deleting AS WITH a AS (DELETE FROM archive RETURNING *) SELECT * FROM a;
BEGIN READ ONLY;
WITH a AS (DELETE FROM archive RETURNING *) SELECT * FROM a;
ROLLBACK;
WITH RECURSIVE one AS (SELECT 1 AS n) MERGE INTO rates USING one ON code = n WHEN MATCHED THEN DELETE;
