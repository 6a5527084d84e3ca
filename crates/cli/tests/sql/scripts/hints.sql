-- The action of a foreign key that is a hint is refused when it would change a row, and only then.
CREATE TABLE parent (id int PRIMARY KEY, name text);
CREATE TABLE child (id int, parent int REFERENCES parent ON DELETE CASCADE ON UPDATE CASCADE NOT ENFORCED);
INSERT INTO parent SELECT i, 'p' FROM generate_series(1, 12) i;
INSERT INTO child VALUES (1, 1), (2, 2), (3, 3), (4, 4), (5, NULL);
-- expect: 0A000
DELETE FROM parent WHERE id = 1;
-- expect: 0A000
UPDATE parent SET id = 3 - id WHERE id < 3;
-- expect: 0A000
MERGE INTO parent USING (VALUES (1), (50)) s (id) ON parent.id = s.id WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (s.id);
-- expect: 0A000
MERGE INTO parent USING (VALUES (1)) s (id) ON parent.id = s.id WHEN MATCHED THEN UPDATE SET id = 60;
-- expect: 0A000
INSERT INTO parent VALUES (1) ON CONFLICT (id) DO UPDATE SET id = 70;
-- expect: 0A000
WITH gone AS (DELETE FROM parent WHERE id = 1) SELECT 1;
-- expect: 0A000
WITH gone AS (DELETE FROM parent RETURNING *) INSERT INTO parent SELECT * FROM gone;
-- expect: 0A000
WITH gone AS (DELETE FROM child WHERE id = 2) DELETE FROM parent WHERE id < 3;
DELETE FROM parent WHERE id = 12 RETURNING *;
DELETE FROM parent USING (VALUES (11)) v (id) WHERE parent.id = v.id;
UPDATE parent SET id = id + 100 WHERE id = 10 RETURNING *;
UPDATE parent SET id = 1, name = 'same key' WHERE id = 1;
UPDATE parent SET name = name || '!';
INSERT INTO parent VALUES (2, 'new'), (20, 'new') ON CONFLICT (id) DO UPDATE SET id = excluded.id, name = excluded.name RETURNING *;
INSERT INTO parent VALUES (2), (2) ON CONFLICT (id) DO UPDATE SET id = excluded.id;
MERGE INTO parent USING (VALUES (1), (9)) s (id) ON parent.id = s.id WHEN MATCHED AND s.id = 9 THEN DELETE WHEN MATCHED THEN UPDATE SET name = 'merged';
WITH gone AS (DELETE FROM child WHERE parent = 3) DELETE FROM parent WHERE id = 3;
WITH gone AS (DELETE FROM parent WHERE id = 4 RETURNING id) DELETE FROM child WHERE parent IN (TABLE gone);
SELECT * FROM parent ORDER BY id;
SELECT * FROM child ORDER BY id;

CREATE TABLE tree (id int PRIMARY KEY, above int REFERENCES tree ON DELETE SET NULL NOT ENFORCED) DISTRIBUTED REPLICATED;
INSERT INTO tree VALUES (1, NULL), (2, 1), (3, 2), (4, 3), (5, 5);
-- expect: 0A000
DELETE FROM tree WHERE id = 2;
DELETE FROM tree WHERE id >= 3;
DELETE FROM tree RETURNING above IS NULL AND id IS NULL;

-- A statement may see to the rows that refer to a key itself.
WITH moved AS (UPDATE child SET parent = 101 WHERE parent = 1) UPDATE parent SET id = 101 WHERE id = 1;
WITH gone AS (DELETE FROM child WHERE parent = 2), new AS (INSERT INTO parent VALUES (300)) DELETE FROM parent WHERE id = 2;
CREATE TABLE staff (id int PRIMARY KEY, boss int REFERENCES staff ON DELETE CASCADE ON UPDATE CASCADE NOT ENFORCED, n int);
INSERT INTO staff VALUES (1, NULL), (2, 1), (3, 2), (4, 3), (5, 1), (6, 5);
-- expect: 0A000
UPDATE staff SET id = 9 WHERE id = 2;
-- expect: 0A000
UPDATE staff SET id = 5 - id WHERE id IN (2, 3);
-- expect: 0A000
WITH gone AS (DELETE FROM staff WHERE id = 2 RETURNING *) INSERT INTO staff SELECT * FROM gone;
-- expect: 0A000
WITH gone AS (DELETE FROM staff WHERE id = 2 RETURNING id) UPDATE staff SET id = (TABLE gone) WHERE id = 6;
WITH gone AS (DELETE FROM staff WHERE id = 2) UPDATE staff SET boss = 1 WHERE boss = 2;
MERGE INTO staff USING (VALUES (1), (5), (6), (7)) s (id) ON staff.id = s.id
WHEN MATCHED AND s.id = 1 THEN UPDATE SET n = 1 WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (s.id, 1);
UPDATE staff SET id = id + 100, boss = boss + 100;
SELECT * FROM staff ORDER BY id;
WITH gone AS (DELETE FROM staff RETURNING id) INSERT INTO staff SELECT id FROM gone;
SELECT * FROM staff ORDER BY id;

CREATE TABLE day (n int, part int, PRIMARY KEY (n, part)) PARTITION BY RANGE (n);
CREATE TABLE day_1 PARTITION OF day FOR VALUES FROM (0) TO (10);
CREATE TABLE event (id serial PRIMARY KEY, n int, part int);
ALTER TABLE event ADD FOREIGN KEY (n, part) REFERENCES day ON DELETE SET NULL (part) NOT ENFORCED NOT VALID;
ALTER TABLE event ADD FOREIGN KEY (n, part) REFERENCES day ON DELETE SET NULL (id) NOT ENFORCED;
CREATE TABLE remark (event int REFERENCES event NOT ENFORCED);
INSERT INTO day VALUES (1, 1), (1, 2);
INSERT INTO event (n, part) VALUES (1, 1), (1, NULL);
INSERT INTO remark VALUES (1);
-- expect: 0A000
DELETE FROM day_1;
DELETE FROM day_1 WHERE part = 2;
SELECT replace(pg_get_constraintdef(oid), ' NOT' || ' ENFORCED', ''), confdelsetcols, convalidated FROM pg_constraint WHERE conname = 'event_n_part_fkey' AND connamespace = 'script_hints'::regnamespace;
SELECT relname, relhastriggers FROM pg_class WHERE oid IN ('event'::regclass, 'remark'::regclass, 'event_pkey'::regclass) ORDER BY 1;

-- TRUNCATE follows foreign keys to any depth.
TRUNCATE day_1 RESTART IDENTITY CASCADE;
SELECT (SELECT count(*) FROM event), (SELECT count(*) FROM remark), (SELECT count(*) FROM child), nextval('event_id_seq');

-- ON CONFLICT without a target goes by the keys that are hints too.
CREATE TABLE shipper (id serial PRIMARY KEY, email text UNIQUE NOT ENFORCED);
INSERT INTO shipper (email) VALUES ('a'), ('b'), ('a'), (NULL), (NULL) ON CONFLICT DO NOTHING RETURNING email;
INSERT INTO shipper VALUES (1, 'z'), (10, 'b'), (11, 'c') ON CONFLICT DO NOTHING RETURNING *;
INSERT INTO shipper VALUES (20, 'm'), (20, 'n'), (21, 'n'), (21, 'o'), (22, 'o'), (23, 'm') ON CONFLICT DO NOTHING RETURNING *;
CREATE TABLE scattered (code int UNIQUE NOT ENFORCED) DISTRIBUTED RANDOMLY;
INSERT INTO scattered SELECT i % 5 FROM generate_series(1, 20) i ON CONFLICT DO NOTHING;
BEGIN ISOLATION LEVEL REPEATABLE READ;
INSERT INTO scattered SELECT i % 7 FROM generate_series(1, 20) i ON CONFLICT DO NOTHING;
INSERT INTO scattered SELECT i % 8 FROM generate_series(1, 20) i ON CONFLICT DO NOTHING;
COMMIT;
SELECT * FROM scattered ORDER BY 1;
