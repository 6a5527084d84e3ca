-- A table's check cannot take the name of a partition's own, which would then be dropped with it.
CREATE TABLE fares (id int, amount int, CONSTRAINT positive CHECK (amount > 0)) DISTRIBUTED BY (id) PARTITION BY RANGE (id);
CREATE TABLE early (id int, amount int, CONSTRAINT positive CHECK (amount > 0), CONSTRAINT paid CHECK (amount > 0), CONSTRAINT small CHECK (amount < 99)) DISTRIBUTED BY (id);
ALTER TABLE fares ATTACH PARTITION early FOR VALUES FROM (0) TO (10);
ALTER TABLE fares RENAME CONSTRAINT positive TO paid;
ALTER TABLE fares RENAME CONSTRAINT positive TO small;
ALTER TABLE fares RENAME CONSTRAINT positive TO charged;
ALTER TABLE fares DROP CONSTRAINT IF EXISTS paid;
ALTER TABLE fares DROP CONSTRAINT IF EXISTS charged;
INSERT INTO fares VALUES (1, -1);
INSERT INTO fares VALUES (1, 1);
SELECT * FROM fares;
