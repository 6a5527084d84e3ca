-- Keys, upserts, sequences and ALTER on partitioned tables.
SET ledgerline.table_partitions = 1;
CREATE TABLE sale (id int, day int, ticket serial, amount int, note varchar(5), PRIMARY KEY (id, day)) PARTITION BY RANGE (day);
CREATE TABLE sale_1 PARTITION OF sale FOR VALUES FROM (0) TO (10);
CREATE TABLE sale_2 PARTITION OF sale (CHECK (amount < 1000)) FOR VALUES FROM (10) TO (20);
INSERT INTO sale (id, day, amount) VALUES (1, 1, 1) RETURNING ticket;
INSERT INTO sale_2 (id, day, amount) VALUES (1, 11, 1) RETURNING ticket;
INSERT INTO sale (id, day, amount) SELECT i, i % 20, i FROM generate_series(2, 200) i;
INSERT INTO sale (id, day) VALUES (1, 11);
INSERT INTO sale_1 (id, day) VALUES (1, 1);
UPDATE sale SET day = 11 WHERE id = 1 AND day = 1;
UPDATE sale SET id = 21 WHERE id = 1 AND day = 1;
UPDATE sale_2 SET id = 31 WHERE id = 1;
UPDATE sale SET day = 12 WHERE id = 1 AND day = 1;

INSERT INTO sale (id, day, amount) VALUES (1, 11, 5), (1, 2, 5) ON CONFLICT (id, day) DO UPDATE SET amount = sale.amount + excluded.amount;
INSERT INTO sale_2 (id, day, amount) VALUES (1, 11, 5), (1, 13, 5) ON CONFLICT (id, day) DO UPDATE SET amount = sale_2.amount + 1;
INSERT INTO sale_2 (id, day, amount) VALUES (1, 11, 5) ON CONFLICT (id, day) DO UPDATE SET amount = 5000;
INSERT INTO sale_2 (id, day) VALUES (1, 2) ON CONFLICT DO NOTHING;
INSERT INTO sale (id, day) VALUES (1, 2), (1, 3), (1, 11) ON CONFLICT DO NOTHING;
SELECT tableoid::regclass, id, day, amount FROM sale WHERE id = 1 ORDER BY day;

MERGE INTO sale USING (SELECT i, i % 20 AS d FROM generate_series(150, 250) i) night ON id = i AND day = d
WHEN MATCHED AND i % 3 = 0 THEN DELETE
WHEN MATCHED AND i % 3 = 1 THEN UPDATE SET day = 19 - day
WHEN MATCHED THEN UPDATE SET amount = 0
WHEN NOT MATCHED THEN INSERT (id, day, amount) VALUES (i, d, 7);
MERGE INTO sale_1 USING generate_series(20, 45) i ON id = i WHEN MATCHED THEN UPDATE SET note = 'one';
MERGE INTO sale_1 USING generate_series(20, 45) i ON id = i WHEN NOT MATCHED THEN INSERT (id, day) VALUES (i, 15);
SELECT tableoid::regclass::text, count(*), sum(id), sum(day), sum(amount), count(note) FROM sale GROUP BY 1 ORDER BY 1;

-- One statement reaches a partition by two names.
WITH changed AS (UPDATE sale_1 SET amount = -1 WHERE id % 2 = 0) DELETE FROM sale WHERE id % 2 = 1 AND id > 100;
WITH gone AS (DELETE FROM sale WHERE day = 4 RETURNING id) INSERT INTO sale (id, day) SELECT id, 14 FROM gone;
WITH first AS (INSERT INTO sale_1 (id, day) VALUES (900, 1)) INSERT INTO sale (id, day) VALUES (900, 1);
WITH low AS (UPDATE sale SET note = 'low' WHERE day = 2) UPDATE sale SET note = 'high' WHERE day = 12;
SELECT tableoid::regclass::text, count(*), sum(id), sum(day), sum(amount), count(note) FROM sale GROUP BY 1 ORDER BY 1;

CREATE TABLE staging (LIKE sale);
INSERT INTO staging VALUES (1, 21, 0, 1), (2, 21, 0, 2), (1, 21, 0, 3);
ALTER TABLE sale ATTACH PARTITION staging FOR VALUES FROM (20) TO (30);
DELETE FROM staging WHERE amount = 3;
ALTER TABLE sale ATTACH PARTITION staging FOR VALUES FROM (20) TO (30);
INSERT INTO staging VALUES (2, 21, 0, 4);
CREATE TABLE other_order (note varchar(5), amount int, ticket int NOT NULL, day int NOT NULL, id int NOT NULL);
INSERT INTO other_order VALUES ('a', 1, 0, 31, 1), ('b', 1, 0, 31, 1);
ALTER TABLE sale ATTACH PARTITION other_order FOR VALUES FROM (30) TO (40);
DROP TABLE other_order;
ALTER TABLE sale DETACH PARTITION staging;
INSERT INTO staging VALUES (2, 21, 0, 4);
DROP TABLE staging;
INSERT INTO sale (id, day) VALUES (901, 1);

ALTER TABLE sale ALTER day TYPE numeric;
ALTER TABLE sale ALTER amount TYPE bigint USING amount * 1000;
ALTER TABLE sale ALTER amount TYPE bigint USING amount * 2, ALTER id TYPE bigint;
ALTER TABLE sale ALTER amount SET NOT NULL;
ALTER TABLE sale ADD CHECK (amount < 100);
ALTER TABLE sale ADD CHECK (amount < 1000), ADD UNIQUE (id, day, note);
INSERT INTO sale_1 (id, day) VALUES (901, 1);
SELECT count(*), sum(amount), pg_typeof(min(id)) FROM sale_2;
TRUNCATE sale_1 RESTART IDENTITY;
INSERT INTO sale (id, day) VALUES (901, 1) RETURNING ticket > 200;
DROP TABLE sale;
SELECT count(*) FROM pg_class WHERE relname LIKE 'sale%' AND relnamespace = 'script_partitioned_keys'::regnamespace;
