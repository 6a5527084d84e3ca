-- Partitions in PostgreSQL's spelling: routing, pruning, naming, and each change to them.
SET ledgerline.table_partitions = 1;
CREATE TABLE sales (id int NOT NULL, day date, region text, amount numeric(10,2) DEFAULT 1 CHECK (amount >= 0))
    PARTITION BY RANGE (day) DISTRIBUTED BY (id);
INSERT INTO sales VALUES (1, '2024-01-01');
SELECT * FROM sales;
CREATE TABLE jan PARTITION OF sales FOR VALUES FROM ('2024-01-01') TO ('2024-02-01');
CREATE TABLE feb PARTITION OF sales (CHECK (id <> 9999)) FOR VALUES FROM ('2024-02-01') TO ('2024-03-01');
CREATE TABLE mar PARTITION OF sales FOR VALUES FROM ('2024-03-01') TO ('2024-04-01') PARTITION BY LIST (region);
CREATE TABLE mar_eu PARTITION OF mar FOR VALUES IN ('de', 'fr', NULL);
CREATE TABLE mar_us PARTITION OF mar FOR VALUES IN ('us');
CREATE TABLE early PARTITION OF sales FOR VALUES FROM (MINVALUE) TO ('2023-12-20');
CREATE TABLE rest PARTITION OF sales DEFAULT;
CREATE TABLE IF NOT EXISTS rest PARTITION OF sales DEFAULT;
INSERT INTO sales SELECT n, CASE WHEN n % 50 > 0 THEN date '2023-12-01' + n % 160 END, (ARRAY['de', 'fr', 'us', NULL])[1 + n % 4], n * 0.25
FROM generate_series(1, 5000) n;
CREATE VIEW placement AS SELECT tableoid::regclass::text AS part, count(*), sum(id), min(day), max(day) FROM sales GROUP BY 1;
SELECT * FROM placement;
SELECT min(tableoid)::regclass::text, max(tableoid)::regclass::text FROM sales;
SELECT count(*) FROM sales WHERE tableoid = 'feb'::regclass;
SELECT (SELECT count(*) FROM jan), (SELECT count(*) FROM mar), (SELECT count(*) FROM ONLY mar_us), (SELECT count(*) FROM ONLY mar), (SELECT count(*) FROM ONLY sales);

-- What no partition may be.
CREATE TABLE bad PARTITION OF sales FOR VALUES FROM ('2024-01-31') TO ('2024-02-02');
CREATE TABLE bad PARTITION OF sales FOR VALUES FROM ('2025-01-01') TO ('2025-01-01');
CREATE TABLE bad PARTITION OF sales FOR VALUES FROM (NULL) TO ('2025-01-01');
CREATE TABLE bad PARTITION OF sales FOR VALUES FROM ('2025-01-01', 1) TO ('2026-01-01', 1);
CREATE TABLE bad PARTITION OF sales FOR VALUES FROM (true) TO (false);
CREATE TABLE bad PARTITION OF sales FOR VALUES IN ('2025-01-01');
CREATE TABLE bad PARTITION OF sales DEFAULT;
CREATE TABLE bad PARTITION OF sales FOR VALUES FROM ('2024-04-01') TO ('2024-05-01');
CREATE TABLE bad PARTITION OF mar FOR VALUES IN ('uk', NULL);
CREATE TABLE bad PARTITION OF jan DEFAULT;
CREATE TEMP TABLE bad PARTITION OF sales FOR VALUES FROM ('2030-01-01') TO (MAXVALUE);
CREATE TABLE bad (a int) PARTITION BY RANGE (b);
CREATE TABLE bad (a int, b int) PARTITION BY LIST (a, b);
-- expect: 0A000
CREATE TABLE bad (a int) PARTITION BY HASH (a);
-- expect: 0A000
CREATE TABLE bad (a int) PARTITION BY RANGE ((a + 1));

-- Pruning never loses a row.
SELECT count(*), sum(id) FROM sales WHERE day = '2024-02-01';
SELECT count(*), sum(id) FROM sales WHERE day > '2024-01-31' AND day <= '2024-03-01';
SELECT count(*), sum(id) FROM sales WHERE day < '2024-01-01' OR day IS NULL;
SELECT count(*), sum(id) FROM sales WHERE day <> '2024-01-15' AND region IS NULL;
SELECT count(*), sum(id) FROM sales WHERE day IN ('2023-12-25', '2024-03-05', NULL) AND region NOT IN ('us');
SELECT count(*), sum(id) FROM sales WHERE day IS NOT DISTINCT FROM NULL;
SELECT count(*), sum(id) FROM sales WHERE day >= timestamp '2024-01-31 00:00:01' AND day < timestamp '2024-03-01 00:00:01';
SELECT count(*), sum(id) FROM sales WHERE day = timestamp '2024-01-31' OR day > timestamp '2024-03-30 12:00';
SELECT count(*), sum(id) FROM sales WHERE day <= timestamptz '2024-02-01 03:00+02';
SELECT count(*), sum(id) FROM sales WHERE day = (SELECT max(day) FROM jan) OR id = 7;
SELECT s.id, s.amount FROM sales s JOIN (VALUES (date '2024-02-29'), ('2024-05-01')) v (day) USING (day) WHERE s.id < 900;
SELECT * FROM sales WHERE day >= '2024-03-01' AND region = 'us' ORDER BY amount DESC LIMIT 3;

-- Writes, by the table's name and by a partition's.
INSERT INTO sales VALUES (1, '2024-03-05', 'jp');
INSERT INTO sales VALUES (9999, '2024-02-05');
INSERT INTO sales VALUES (9999, '2024-01-05');
INSERT INTO jan VALUES (6001, '2024-01-31') RETURNING *;
INSERT INTO jan VALUES (6002, '2024-02-01');
INSERT INTO jan VALUES (6002, NULL);
INSERT INTO jan VALUES (6002, '2024-01-02', 'de', -1);
INSERT INTO rest VALUES (6003, '2024-02-01');
INSERT INTO rest VALUES (6003, NULL), (6004, '2023-12-20');
INSERT INTO mar VALUES (6005, '2024-03-01', NULL);
INSERT INTO mar_us VALUES (6006, '2024-04-01', 'us');
UPDATE sales SET day = day + 31 WHERE day BETWEEN '2024-01-20' AND '2024-02-10';
UPDATE sales SET region = 'us' WHERE day >= '2024-03-20' AND region = 'de';
UPDATE sales SET amount = amount + 1 WHERE day >= '2024-02-15' AND day < '2024-03-15' AND id % 3 = 0;
UPDATE sales SET amount = 2 WHERE day = '2024-03-03' AND id IN (SELECT id FROM mar_eu WHERE id < 2000);
UPDATE sales SET amount = 0 WHERE day > '2024-03-01' AND day < '2024-02-01';
UPDATE jan SET day = day + 31;
UPDATE jan SET day = '2024-01-02' WHERE day = '2024-01-01';
UPDATE mar SET region = 'fr' WHERE id % 7 = 0;
UPDATE ONLY sales SET amount = 0;
DELETE FROM ONLY sales;
DELETE FROM sales WHERE day >= '2024-03-25' AND id % 2 = 0;
DELETE FROM sales s USING feb WHERE s.day = '2024-01-07' AND s.id = feb.id - 45 RETURNING s.id;
DELETE FROM mar_eu WHERE region IS NULL AND id < 1000;
SELECT * FROM placement;
SELECT sum(amount), sum(id * amount) FROM sales;
TRUNCATE ONLY sales;
BEGIN;
TRUNCATE mar, jan;
INSERT INTO sales VALUES (1, '2024-03-05', 'us');
SELECT * FROM placement;
ROLLBACK;
TRUNCATE early;

-- The table's columns are its partitions'.
CREATE VIEW of_feb AS SELECT id, region FROM feb WHERE id < 100;
ALTER TABLE sales ADD note text DEFAULT 'old';
ALTER TABLE sales ADD gone int;
ALTER TABLE sales ADD kept int;
ALTER TABLE sales DROP gone;
ALTER TABLE sales RENAME region TO country;
ALTER TABLE sales DROP day;
ALTER TABLE sales DROP country;
ALTER TABLE jan ADD other int;
ALTER TABLE jan DROP note;
ALTER TABLE jan RENAME TO january;
SELECT * FROM january WHERE id < 50;
SELECT * FROM of_feb;
DROP TABLE feb;

-- Detaching and attaching.
ALTER TABLE sales DETACH PARTITION mar_us;
ALTER TABLE sales DETACH PARTITION january;
INSERT INTO january VALUES (7000, '2025-01-01');
INSERT INTO january VALUES (7000, '2024-01-01', 'de', -1);
SELECT * FROM placement;
ALTER TABLE sales ATTACH PARTITION january FOR VALUES FROM ('2024-01-01') TO ('2024-02-01');
DELETE FROM january WHERE id = 7000;
ALTER TABLE sales ATTACH PARTITION january FOR VALUES FROM ('2023-12-25') TO ('2024-02-01');
ALTER TABLE sales ATTACH PARTITION january FOR VALUES FROM ('2024-01-01') TO ('2024-02-01');
ALTER TABLE sales ATTACH PARTITION january FOR VALUES FROM ('2026-01-01') TO ('2026-02-01');
ALTER TABLE sales ATTACH PARTITION sales FOR VALUES FROM ('2026-01-01') TO ('2026-02-01');
ALTER TABLE sales DETACH PARTITION mar;
INSERT INTO mar VALUES (7001, '2024-03-09', 'us');
SELECT tableoid::regclass::text, count(*) FROM mar GROUP BY 1;
ALTER TABLE sales ATTACH PARTITION mar FOR VALUES FROM ('2024-03-01') TO ('2024-04-01');
CREATE TABLE next_year (LIKE sales INCLUDING ALL, CONSTRAINT small CHECK (id < 9000));
INSERT INTO next_year SELECT n, date '2025-01-01' + n, 'de', n, NULL, n FROM generate_series(1, 300) n;
ALTER TABLE sales ATTACH PARTITION next_year FOR VALUES FROM ('2025-01-01') TO ('2026-01-01');
INSERT INTO sales VALUES (9001, '2025-06-01');
ALTER TABLE next_year DROP CONSTRAINT small;
INSERT INTO sales VALUES (9001, '2025-06-01');
-- Its columns are in another order and it is distributed otherwise, so its rows are copied.
CREATE TABLE shuffled (kept int, note text, amount numeric(10,2) CONSTRAINT sales_amount_check CHECK (amount >= 0), country text, day date, id int NOT NULL)
    DISTRIBUTED BY (day);
INSERT INTO shuffled SELECT -n, 'new', n, 'fr', date '2026-01-01' + n, n FROM generate_series(1, 300) n;
ALTER TABLE sales ATTACH PARTITION shuffled FOR VALUES FROM ('2026-01-01') TO ('2026-03-01');
ALTER TABLE sales ATTACH PARTITION shuffled FOR VALUES FROM ('2026-01-01') TO (MAXVALUE);
SELECT * FROM sales WHERE id = 17;
CREATE TABLE unlike (id int NOT NULL, day timestamp, country text, amount numeric(10,2), note text, kept int);
ALTER TABLE sales ATTACH PARTITION unlike FOR VALUES FROM ('2023-12-20') TO ('2023-12-21');
SELECT * FROM placement;

-- The catalogs.
SELECT relname, relkind, relispartition, relhassubclass, pg_get_expr(relpartbound, oid), pg_get_partkeydef(oid)
FROM pg_class WHERE relnamespace = current_schema::regnamespace AND relkind IN ('r', 'p');
SELECT inhrelid::regclass::text, inhparent::regclass::text FROM pg_inherits WHERE inhparent IN ('sales'::regclass, 'mar'::regclass);
SELECT partstrat, partnatts, partdefid::regclass::text, partattrs FROM pg_partitioned_table WHERE partrelid = 'sales'::regclass;
SELECT relid::text, parentrelid::text, isleaf, level FROM pg_partition_tree('sales');
SELECT relid::text, pg_partition_root(relid)::text FROM pg_partition_ancestors('mar_eu');
SELECT pg_get_partition_constraintdef(name::regclass) FROM unnest(ARRAY['early', 'mar_eu', 'mar_us', 'sales']) name;
SELECT column_name, data_type FROM information_schema.columns WHERE table_name = 'mar_us' AND table_schema = current_schema;

DROP TABLE mar, mar_us;
INSERT INTO sales VALUES (1, '2024-03-05', 'jp');
SELECT * FROM placement;
DROP TABLE sales;
DROP TABLE sales CASCADE;
SELECT relname FROM pg_class WHERE relnamespace = current_schema::regnamespace;

-- Keys of two columns, and of other types.
CREATE TABLE pairs (a int, b text) PARTITION BY RANGE (a, b);
CREATE TABLE pairs_low PARTITION OF pairs FOR VALUES FROM (MINVALUE, MINVALUE) TO (1, 'm');
CREATE TABLE pairs_mid PARTITION OF pairs FOR VALUES FROM (1, 'm') TO (3, MAXVALUE);
CREATE TABLE pairs_bad PARTITION OF pairs FOR VALUES FROM (5, 'a') TO (MAXVALUE, 'a');
CREATE TABLE pairs_rest PARTITION OF pairs DEFAULT;
INSERT INTO pairs SELECT a, b FROM generate_series(0, 4) a, unnest(ARRAY['a', 'm', 'z', NULL]) b;
SELECT tableoid::regclass::text, * FROM pairs WHERE a = 1 OR a >= 3;
INSERT INTO pairs_mid VALUES (1, 'l');
INSERT INTO pairs_mid VALUES (3, 'zz'), (2, 'a');
INSERT INTO pairs_rest VALUES (1, 'a');
CREATE TABLE codes (code char(3), price numeric, flag bool) PARTITION BY LIST (code) DISTRIBUTED REPLICATED;
CREATE TABLE codes_a PARTITION OF codes FOR VALUES IN ('a', 'a ') PARTITION BY RANGE (price);
CREATE TABLE codes_cheap PARTITION OF codes_a FOR VALUES FROM (-1) TO (1.50);
CREATE TABLE codes_dear PARTITION OF codes_a FOR VALUES FROM (1.5) TO (MAXVALUE);
CREATE TABLE codes_rest PARTITION OF codes DEFAULT PARTITION BY LIST (flag);
CREATE TABLE codes_true PARTITION OF codes_rest FOR VALUES IN (true);
INSERT INTO codes VALUES ('a  ', 1.500, false), ('a', 1.49, NULL), ('b', 0, true);
INSERT INTO codes VALUES ('b', 0, false);
UPDATE codes SET price = 7 WHERE code = 'a ' AND price < 1.5;
SELECT tableoid::regclass::text, * FROM codes WHERE code = 'a' AND price >= 1.5 OR flag;
SELECT pg_get_expr(relpartbound, oid) FROM pg_class WHERE oid IN ('codes_cheap'::regclass, 'codes_true'::regclass, 'pairs_mid'::regclass);
CREATE TEMP TABLE fleeting (a int) PARTITION BY LIST (a);
CREATE TEMP TABLE fleeting_1 PARTITION OF fleeting FOR VALUES IN (1);
-- A column may be called `partition`.
ALTER TABLE unlike ADD partition int;
ALTER TABLE unlike ALTER partition SET DEFAULT 1;
ALTER TABLE unlike RENAME partition TO part;
ALTER TABLE unlike ADD partition text;
ALTER TABLE unlike DROP partition CASCADE;
