-- A key holds wherever its rows lie.
CREATE TABLE invoice (id int PRIMARY KEY, number text UNIQUE, amount int);
INSERT INTO invoice SELECT i, 'A-' || i, i FROM generate_series(1, 40) i;
INSERT INTO invoice VALUES (41, 'A-1', 0);
INSERT INTO invoice VALUES (42, 'A-1', 0);
INSERT INTO invoice SELECT i, 'B', 0 FROM generate_series(50, 55) i;
INSERT INTO invoice SELECT i, NULL, 0 FROM generate_series(50, 55) i;
UPDATE invoice SET number = 'A-2' WHERE id = 7;
MERGE INTO invoice USING (VALUES (60)) s (i) ON id = i WHEN NOT MATCHED THEN INSERT VALUES (i, 'A-3');
WITH one AS (INSERT INTO invoice VALUES (61, 'C')) INSERT INTO invoice VALUES (62, 'C');
INSERT INTO invoice VALUES (70, 'A-4', 400), (71, 'D', 1) ON CONFLICT (number) DO UPDATE SET amount = excluded.amount RETURNING *;
INSERT INTO invoice VALUES (72, 'A-5', 0) ON CONFLICT (number) DO UPDATE SET id = excluded.id RETURNING *;
INSERT INTO invoice VALUES (73, 'A-6', 0), (74, 'E', 0) ON CONFLICT ON CONSTRAINT invoice_number_key DO NOTHING RETURNING *;
INSERT INTO invoice VALUES (1, 'F', 0) ON CONFLICT (number) DO NOTHING;
INSERT INTO invoice VALUES (80, 'A-8', 0) ON CONFLICT (id) DO NOTHING;
ALTER TABLE invoice ALTER number TYPE text USING left(number, 3);
ALTER TABLE invoice ADD UNIQUE (amount);
SELECT count(*), count(DISTINCT number), sum(amount) FROM invoice;

-- Equal documents may be written differently, and so lie on different segments.
CREATE TABLE document (body jsonb PRIMARY KEY);
INSERT INTO document VALUES ('1');
INSERT INTO document VALUES ('1.0');
INSERT INTO document VALUES ('1.00');
INSERT INTO document VALUES ('1.000');
INSERT INTO document VALUES ('2.0'), ('2.00');
INSERT INTO document VALUES ('1.0'), ('1.00'), ('3'), ('3.0') ON CONFLICT DO NOTHING;
SELECT count(*) FROM document;

-- SET CONSTRAINTS.
CREATE TABLE seat (id int, n int CONSTRAINT one_each UNIQUE DEFERRABLE) DISTRIBUTED BY (id);
INSERT INTO seat VALUES (1, 1), (2, 2);
BEGIN;
SET CONSTRAINTS one_each DEFERRED;
UPDATE seat SET n = 2 WHERE id = 1;
SAVEPOINT s;
SET CONSTRAINTS ALL IMMEDIATE;
ROLLBACK TO s;
UPDATE seat SET n = 1 WHERE id = 2;
COMMIT;
BEGIN;
SET CONSTRAINTS ALL DEFERRED;
INSERT INTO seat VALUES (3, 1);
COMMIT;
INSERT INTO seat VALUES (3, 1);
SELECT * FROM seat ORDER BY id;
SET CONSTRAINTS invoice_pkey DEFERRED;
SET CONSTRAINTS nowhere DEFERRED;
