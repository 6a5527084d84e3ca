-- A partition keeps its own order of columns, defaults and NOT NULL, through ATTACH, DETACH and changes to its table.
SET ledgerline.table_partitions = 1;
CREATE TABLE charge (id int, day int, kilos int DEFAULT 5, price numeric(6, 2)) PARTITION BY RANGE (day) DISTRIBUTED BY (id);
CREATE TABLE usual PARTITION OF charge FOR VALUES FROM (0) TO (10);
CREATE TABLE other (price numeric(6, 2) NOT NULL DEFAULT 9 CHECK (price > 0), kilos int, day int, id int);
INSERT INTO other VALUES (100, 1, 11, 1);
CREATE VIEW earlier AS SELECT price, (other).day FROM other;
CREATE MATERIALIZED VIEW kept AS SELECT kilos FROM other;
COMMENT ON COLUMN other.price IS 'with tax';
ALTER TABLE charge ATTACH PARTITION other FOR VALUES FROM (10) TO (20);
INSERT INTO other VALUES (200, 2, 12, 2) RETURNING *;
INSERT INTO other (id, day) VALUES (3, 13) RETURNING *;
INSERT INTO charge VALUES (4, 14, DEFAULT, 400), (5, 5, DEFAULT, NULL);
INSERT INTO charge (id, day) VALUES (6, 16);
UPDATE charge SET day = 15 WHERE id = 5;
UPDATE other SET kilos = 7, price = price + 1 WHERE id = 2;
UPDATE charge SET kilos = kilos + 1, price = price + 1;
CREATE VIEW of_other AS SELECT * FROM other;
CREATE TABLE like_other (LIKE other INCLUDING DEFAULTS INCLUDING CONSTRAINTS);
INSERT INTO like_other VALUES (-1);
ALTER TABLE like_other ADD note text;
ALTER TABLE charge ADD note text DEFAULT 'old';
REFRESH MATERIALIZED VIEW kept;
SELECT * FROM kept;
SELECT *, col_description('other'::regclass, 1) FROM earlier;
SELECT * FROM of_other;
SELECT other::text FROM other;
ALTER TABLE ONLY charge ALTER note SET DEFAULT 'only';
ALTER TABLE usual ALTER price SET DEFAULT 3;
ALTER TABLE charge ALTER kilos SET DEFAULT 6;
ALTER TABLE ONLY charge ADD more int;
ALTER TABLE ONLY charge ADD CHECK (id > 0);
ALTER TABLE ONLY charge ALTER id SET NOT NULL;
CREATE VIEW described AS SELECT table_name, column_name, ordinal_position, column_default, is_nullable FROM information_schema.columns
WHERE table_schema = current_schema AND table_name IN ('charge', 'usual', 'other', 'like_other');
SELECT * FROM described;
SELECT conname, conkey FROM pg_constraint WHERE conrelid = 'other'::regclass;
ALTER TABLE charge DETACH PARTITION other;
INSERT INTO other VALUES (700, 7, 17, 7);
INSERT INTO other VALUES (NULL, 8, 18, 8);
UPDATE other SET note = 'new', kilos = 0, price = 1 WHERE id = 1;
SELECT * FROM other;
SELECT * FROM described;
ALTER TABLE charge ATTACH PARTITION other FOR VALUES FROM (10) TO (20);
ALTER TABLE charge ALTER price DROP NOT NULL;
INSERT INTO charge (id, day) VALUES (9, 19);
SELECT * FROM charge;

-- What a partition's own default or check names cannot be dropped from under it.
CREATE SEQUENCE tickets;
CREATE FUNCTION is_fine(int) RETURNS boolean LANGUAGE sql IMMUTABLE AS 'SELECT $1 > 0';
CREATE TABLE later PARTITION OF charge (CHECK (is_fine(id))) FOR VALUES FROM (20) TO (30) PARTITION BY LIST (kilos);
ALTER TABLE later ALTER id SET DEFAULT nextval('tickets');
CREATE TABLE later_all PARTITION OF later DEFAULT;
INSERT INTO later_all (day) VALUES (21) RETURNING id;
DROP SEQUENCE tickets;
DROP FUNCTION is_fine;
DROP SEQUENCE tickets CASCADE;
DROP FUNCTION is_fine CASCADE;
INSERT INTO later_all (day) VALUES (21) RETURNING id;
INSERT INTO later (id, day) VALUES (-1, 21);

-- A partition's own default must suit a new type.
ALTER TABLE usual ALTER note SET DEFAULT 'own';
ALTER TABLE ONLY charge ALTER note DROP DEFAULT;
DROP VIEW of_other, earlier;
ALTER TABLE charge ALTER note TYPE int USING 0;
