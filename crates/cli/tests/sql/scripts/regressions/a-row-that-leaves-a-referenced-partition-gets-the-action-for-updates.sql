-- A foreign key names one partition. An UPDATE of the table moves the referenced row to another. PostgreSQL takes that for a DELETE
-- from the partition. Ledgerline runs the ON UPDATE action, so ON DELETE RESTRICT does not hold, and the reference is erased.
--
-- Promise: foreign keys and their actions mean what they do in PostgreSQL, and every known difference is listed.
-- Cause: `track_removed_keys` chooses the event by the statement alone.
-- Control: PostgreSQL, and the first UPDATE, which stays within the partition.
CREATE TABLE shipment (id int PRIMARY KEY) PARTITION BY RANGE (id);
CREATE TABLE low PARTITION OF shipment FOR VALUES FROM (0) TO (10);
CREATE TABLE high PARTITION OF shipment FOR VALUES FROM (10) TO (20);
CREATE TABLE claim (shipment int REFERENCES low ON DELETE RESTRICT ON UPDATE SET NULL);
INSERT INTO shipment VALUES (1), (2);
INSERT INTO claim VALUES (1), (2);
UPDATE shipment SET id = 3 WHERE id = 1;
UPDATE shipment SET id = 12 WHERE id = 2;
SELECT * FROM claim;

-- One statement moves a row out, one within, and one in.
DROP TABLE claim;
CREATE TABLE label (shipment int REFERENCES low ON DELETE CASCADE ON UPDATE CASCADE);
CREATE TABLE memo (shipment int REFERENCES low ON DELETE SET NULL ON UPDATE CASCADE, was int);
CREATE TABLE invoice (shipment int REFERENCES shipment ON DELETE CASCADE ON UPDATE CASCADE, was int);
INSERT INTO shipment VALUES (15);
INSERT INTO label VALUES (2), (3);
INSERT INTO memo VALUES (2, 2), (3, 3);
INSERT INTO invoice VALUES (2, 2), (3, 3), (15, 15);
UPDATE shipment SET id = CASE id WHEN 2 THEN 12 WHEN 3 THEN 4 ELSE 5 END;
SELECT * FROM label;
SELECT * FROM memo;
SELECT * FROM invoice;
