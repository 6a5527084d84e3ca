-- Rounded results in a key, and under a check.
CREATE TABLE rates (rate numeric PRIMARY KEY);
INSERT INTO rates SELECT (i / 7.0) * (i / 3.0) FROM generate_series(1, 100) i;
CREATE TABLE charged (id int PRIMARY KEY, paid bool, kg numeric, cost numeric CHECK (cost = (kg / 3) * (kg / 3)));
INSERT INTO charged VALUES (1, false, 1.0, (1.0 / 3) * (1.0 / 3));
SELECT * FROM charged;
-- At version 2 the log forgets the comments on the checks of a table that is attached. A replay must do so too.
CREATE TABLE charge (day int) DISTRIBUTED BY (day) PARTITION BY RANGE (day);
CREATE TABLE march (day int CONSTRAINT paid CHECK (day > 0)) DISTRIBUTED BY (day);
CREATE TABLE april (day int CONSTRAINT due CHECK (day > 0)) DISTRIBUTED BY (day);
CREATE TABLE may (day int CONSTRAINT owed CHECK (day > 0)) DISTRIBUTED BY (day);
COMMENT ON CONSTRAINT paid ON march IS 'Forgotten';
ALTER TABLE charge ATTACH PARTITION march FOR VALUES FROM (0) TO (9);
ALTER TABLE charge ATTACH PARTITION may FOR VALUES FROM (20) TO (29); ALTER TABLE charge DETACH PARTITION may; COMMENT ON CONSTRAINT owed ON may IS 'Kept';
SELECT description FROM pg_description WHERE description IN ('Forgotten', 'Kept');
