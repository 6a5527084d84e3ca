-- Policies, grants on columns and barriers. Roles belong to the whole cluster, so these are all named rs_.
CREATE ROLE rs_owner;
CREATE ROLE rs_staff;
CREATE ROLE rs_ann IN ROLE rs_staff;
CREATE ROLE rs_bob IN ROLE rs_staff;
CREATE ROLE rs_auditor BYPASSRLS IN ROLE rs_staff;
GRANT ALL ON SCHEMA script_row_security TO rs_owner, rs_staff;
SET ROLE rs_owner;
CREATE TABLE pay (id int PRIMARY KEY, clerk text, region int, note text, amount int CHECK (amount >= 0));
INSERT INTO pay VALUES (1, 'rs_ann', 1, '10', 10), (2, 'rs_ann', 2, '20', 20), (3, 'rs_bob', 1, 'secret', 0), (4, NULL, 3, 'secret', 0);
CREATE TABLE territory (clerk text, region int) DISTRIBUTED REPLICATED;
INSERT INTO territory VALUES ('rs_ann', 2), ('rs_bob', 1), ('rs_bob', 3);
GRANT ALL ON pay, territory TO rs_staff;
ALTER TABLE pay ENABLE ROW LEVEL SECURITY;
SELECT count(*), row_security_active('pay') FROM pay;

-- Without a policy, nothing is allowed.
SET ROLE rs_ann;
SELECT count(*), row_security_active('pay') FROM pay;
INSERT INTO pay VALUES (5, 'rs_ann', 1, '', 1);
DELETE FROM pay;
CREATE POLICY mine ON pay USING (true);
ALTER TABLE pay DISABLE ROW LEVEL SECURITY;
SET ROLE rs_owner;
CREATE POLICY own ON pay TO rs_staff USING (clerk = current_user);
CREATE POLICY own ON pay USING (true);
CREATE POLICY bad ON pay USING (amount);
CREATE POLICY bad ON pay USING (sum(amount) > 0);
CREATE POLICY bad ON pay USING (missing = 1);
CREATE POLICY bad ON pay FOR INSERT USING (true);
CREATE POLICY bad ON pay FOR SELECT WITH CHECK (true);
CREATE POLICY bad ON pay TO rs_nobody USING (true);
DROP POLICY bad ON pay;
DROP POLICY IF EXISTS bad ON pay;
COMMENT ON POLICY own ON pay IS 'each clerk has her own';

-- No condition of the reader's meets a hidden row.
SET ROLE rs_ann;
SELECT * FROM pay;
SELECT id FROM pay WHERE note::int > 10;
SELECT id FROM pay WHERE 100 / amount > 5 AND random() < 2;
SELECT id FROM pay WHERE note::int > 0 AND pg_get_userbyid(note::int) IS NOT NULL;
SELECT p.id, t.clerk FROM pay p JOIN territory t ON p.note::int = t.region * 10;
SELECT * FROM territory t WHERE EXISTS (SELECT FROM pay WHERE note::int = t.region * 10);
SELECT t.region, l.id FROM territory t, LATERAL (SELECT id FROM pay WHERE note::int > t.region * 7) l;
SELECT count(*) FROM ONLY pay TABLESAMPLE BERNOULLI (100);
COPY (SELECT id FROM pay ORDER BY id) TO STDOUT;
COPY pay FROM STDIN;
PREPARE visible AS SELECT id FROM pay ORDER BY id;
EXECUTE visible;
SET ROLE rs_bob;
EXECUTE visible;
COPY pay TO STDOUT;
SET ROLE rs_auditor;
EXECUTE visible;
SET row_security = off;
EXECUTE visible;
SET ROLE rs_ann;
EXECUTE visible;
RESET row_security;

-- Writes.
INSERT INTO pay VALUES (5, 'rs_ann', 1, '50', 50) RETURNING *;
INSERT INTO pay VALUES (6, 'rs_bob', 1, '', 1);
INSERT INTO pay VALUES (6, NULL, 1, '', -1);
INSERT INTO pay VALUES (3, 'rs_ann', 1, '', 1);
UPDATE pay SET amount = note::int + 1 RETURNING id, amount;
UPDATE pay SET clerk = 'rs_bob' WHERE id = 1;
DELETE FROM pay WHERE id IN (3, 5) RETURNING id;
INSERT INTO pay VALUES (3, 'rs_ann', 1, '', 1) ON CONFLICT DO NOTHING;
INSERT INTO pay VALUES (3, 'rs_bob', 1, '', 1) ON CONFLICT DO NOTHING;
INSERT INTO pay VALUES (3, 'rs_ann', 1, '', 1) ON CONFLICT (id) DO UPDATE SET clerk = 'rs_ann', amount = pay.note::int;
INSERT INTO pay VALUES (1, 'rs_ann', 1, '', 1) ON CONFLICT (id) DO UPDATE SET clerk = 'rs_bob';
INSERT INTO pay VALUES (1, 'rs_ann', 1, '', 7), (7, 'rs_ann', 2, '70', 70) ON CONFLICT (id) DO UPDATE SET amount = excluded.amount RETURNING *;
-- expect: 42501
INSERT INTO pay VALUES (3, 'rs_ann', 1, '', 1) ON CONFLICT (id) DO UPDATE SET amount = 1 WHERE pay.note::int = 1;
MERGE INTO pay USING (VALUES (1), (3), (4)) s (n) ON id = n AND note::int > 0 WHEN MATCHED THEN UPDATE SET amount = 8;
MERGE INTO pay USING (VALUES (1)) s (n) ON id = n WHEN MATCHED THEN UPDATE SET clerk = 'rs_bob';
MERGE INTO pay USING (VALUES (8)) s (n) ON id = n WHEN NOT MATCHED THEN INSERT VALUES (n, 'rs_bob');
MERGE INTO pay USING (VALUES (7), (8)) s (n) ON id = n WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (n, 'rs_ann', 2, '80', 80);
WITH gone AS (DELETE FROM pay WHERE id > 2 RETURNING *) INSERT INTO pay SELECT id + 1, clerk, region, note, amount FROM gone;

-- Policies for single commands, restrictive ones, and ones that read other tables and call functions.
SET ROLE rs_owner;
SELECT * FROM pay;
CREATE FUNCTION is_small(n int) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN n < 50; END';
CREATE POLICY regional ON pay FOR SELECT USING (EXISTS (SELECT FROM territory t WHERE t.clerk = current_user AND t.region = pay.region));
CREATE POLICY small ON pay AS RESTRICTIVE FOR UPDATE TO rs_ann USING (is_small(amount)) WITH CHECK (is_small(amount - 10));
CREATE POLICY drop_box ON pay FOR INSERT WITH CHECK (region IN (SELECT region FROM territory));
SET ROLE rs_bob;
SELECT id FROM pay;
SELECT id FROM pay FOR UPDATE;
UPDATE pay SET region = region RETURNING id;
MERGE INTO pay USING (VALUES (1)) s (n) ON id = n WHEN MATCHED THEN DELETE;
MERGE INTO pay USING (VALUES (1)) s (n) ON id = n WHEN MATCHED AND amount < 0 THEN DELETE;
INSERT INTO pay VALUES (20, 'rs_ann', 2, '0', 1) RETURNING id;
INSERT INTO pay VALUES (20, 'rs_ann', 2, '0', 1) RETURNING 1;
INSERT INTO pay VALUES (21, 'rs_ann', 9, '0', 1);
SET ROLE rs_ann;
SELECT id FROM pay WHERE note::int > 0;
SELECT a.id, b.id FROM pay a JOIN pay b ON a.note::int = 2 * b.note::int;
SELECT t.clerk, sum(p.note::int) FROM pay p JOIN territory t USING (region) GROUP BY 1;
UPDATE pay SET amount = 55 RETURNING id;
UPDATE pay SET amount = 1;
SET ROLE rs_owner;
UPDATE pay SET amount = id;
SET ROLE rs_ann;
UPDATE pay SET amount = 60;
SET ROLE rs_owner;
ALTER TABLE pay FORCE ROW LEVEL SECURITY;
SELECT count(*) FROM pay;
ALTER TABLE pay NO FORCE ROW LEVEL SECURITY;
SELECT policyname, permissive, roles, cmd, qual IS NULL, with_check IS NULL FROM pg_policies WHERE schemaname = current_schema;

-- A policy follows renames, and keeps what it uses.
DROP TABLE territory;
DROP FUNCTION is_small;
ALTER TABLE territory DROP COLUMN region;
ALTER TABLE pay DROP COLUMN clerk;
ALTER TABLE pay ALTER COLUMN clerk TYPE varchar(20);
ALTER TABLE pay RENAME COLUMN clerk TO keeper;
ALTER POLICY small ON pay RENAME TO own;
ALTER POLICY small ON pay RENAME TO modest;
ALTER POLICY modest ON pay TO rs_bob USING (amount < 4);
ALTER TABLE territory ENABLE ROW LEVEL SECURITY;
CREATE POLICY circular ON territory USING (region IN (SELECT region FROM pay));
SET ROLE rs_bob;
SELECT * FROM pay;
SET ROLE rs_owner;
ALTER POLICY circular ON territory USING (region <> 3);
SET ROLE rs_bob;
SELECT id FROM pay;
UPDATE territory SET clerk = upper(clerk) WHERE clerk = 'rs_bob' RETURNING *;
UPDATE territory SET clerk = lower(clerk);

-- Views and functions.
SET ROLE rs_owner;
CREATE VIEW all_pay AS SELECT id FROM pay;
CREATE VIEW my_pay WITH (security_invoker) AS SELECT id FROM pay;
CREATE VIEW numeric_pay WITH (security_barrier = on) AS
    SELECT id, note, note::int AS number FROM pay WHERE region IN (SELECT region FROM territory WHERE clerk = 'rs_ann');
CREATE FUNCTION total(r int) RETURNS bigint STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT sum(id) FROM pay WHERE region = r); END';
CREATE FUNCTION whole() RETURNS bigint SECURITY DEFINER LANGUAGE sql AS 'SELECT count(*) FROM pay';
GRANT SELECT ON all_pay, my_pay, numeric_pay TO rs_staff;
CREATE POLICY bad ON all_pay USING (true);
CREATE VIEW bad WITH (security_barrier = 7) AS SELECT 1;
SET ROLE rs_ann;
SELECT (SELECT count(*) FROM all_pay), (SELECT count(*) FROM my_pay), whole();
SELECT n, total(n) FROM generate_series(1, 3) n;
SET ROLE rs_owner;
CREATE POLICY capped ON pay AS RESTRICTIVE USING (id <= current_setting('app.cap')::int OR pg_has_role('rs_owner', 'member'));
SET ROLE rs_ann;
SET app.cap = 1;
SELECT n, total(n) FROM generate_series(1, 3) n;
SET app.cap = 1000;
SELECT n, total(n) FROM generate_series(1, 3) n;
SET ROLE rs_owner;
DROP POLICY capped ON pay;
SET ROLE rs_ann;
SELECT id FROM numeric_pay WHERE note::int > 0;
-- expect: true
SELECT count(*) = 1 FROM numeric_pay WHERE number = 20;

-- Keys see every row, and a partition that is named has its own policies.
SET ROLE rs_owner;
CREATE TABLE line (pay int REFERENCES pay ON DELETE CASCADE, day int, is_open bool) PARTITION BY RANGE (day);
CREATE TABLE early PARTITION OF line FOR VALUES FROM (0) TO (10);
CREATE TABLE late (is_open bool, day int, pay int);
CREATE POLICY odd ON late USING (day % 2 = 1);
GRANT SELECT (day) ON late TO rs_ann;
ALTER TABLE line ATTACH PARTITION late FOR VALUES FROM (10) TO (20);
ALTER TABLE late ENABLE ROW LEVEL SECURITY;
ALTER TABLE line ENABLE ROW LEVEL SECURITY;
CREATE POLICY open ON line USING (is_open);
GRANT ALL ON line TO rs_ann;
INSERT INTO line VALUES (1, 1, true), (1, 2, false), (2, 11, false), (2, 12, true);
SET ROLE rs_ann;
SELECT * FROM line;
SELECT day FROM late;
SELECT pay FROM late;
INSERT INTO line VALUES (3, 3, true);
UPDATE line SET day = day + 10 WHERE day < 10 RETURNING *;
DELETE FROM pay WHERE id = 1;
SET ROLE rs_owner;
SELECT * FROM line;

-- Grants on columns.
CREATE TABLE staff (id int PRIMARY KEY, name text, salary int DEFAULT 0, is_listed bool DEFAULT true);
INSERT INTO staff VALUES (1, 'Ann', 100, true), (2, 'Bob', 200, false);
ALTER TABLE staff ENABLE ROW LEVEL SECURITY;
CREATE POLICY listed ON staff USING (is_listed);
GRANT SELECT (id, name), INSERT (id, name), UPDATE (name), REFERENCES (id) ON staff TO rs_ann;
GRANT DELETE (id) ON staff TO rs_ann;
GRANT SELECT (missing) ON staff TO rs_ann;
SELECT attname, attacl FROM pg_attribute WHERE attrelid = 'staff'::regclass AND attnum > 0;
SET ROLE rs_ann;
SELECT id, name FROM staff;
SELECT count(*) FROM staff;
SELECT * FROM staff;
SELECT s FROM staff s;
SELECT id FROM staff WHERE salary > 150;
SELECT id FROM staff ORDER BY salary;
SELECT 1 FROM staff NATURAL JOIN (SELECT 100 AS salary) guess;
SELECT c FROM staff s (a, b, c);
SELECT (SELECT salary) FROM staff;
COPY staff TO STDOUT;
COPY staff (name) TO STDOUT;
INSERT INTO staff VALUES (3, 'Cy') RETURNING id;
INSERT INTO staff VALUES (4, 'Di', 1);
INSERT INTO staff VALUES (4, 'Di') RETURNING salary;
UPDATE staff SET name = lower(name) WHERE id = 3;
UPDATE staff SET salary = 1;
UPDATE staff SET name = salary;
INSERT INTO staff VALUES (1, 'Anne') ON CONFLICT (id) DO UPDATE SET name = excluded.name;
INSERT INTO staff VALUES (1, 'Anne') ON CONFLICT (id) DO UPDATE SET name = 'rich' WHERE staff.salary > 50;
MERGE INTO staff USING (VALUES (1)) s (n) ON id = n WHEN MATCHED THEN UPDATE SET name = salary;
MERGE INTO pay USING staff s ON pay.id = s.id + 1 WHEN MATCHED THEN UPDATE SET amount = s.salary;
SELECT has_column_privilege('staff', 'name', 'update'), has_column_privilege('staff', 'salary', 'select'),
    has_any_column_privilege('staff', 'insert'), has_table_privilege('staff', 'select');
SELECT column_name FROM information_schema.columns WHERE table_schema = current_schema AND table_name = 'staff';
SELECT column_name, privilege_type FROM information_schema.column_privileges WHERE table_schema = current_schema AND table_name = 'staff';
CREATE TABLE badge (holder int REFERENCES staff);
SET ROLE rs_owner;
REVOKE UPDATE ON staff FROM rs_ann;
SELECT has_any_column_privilege('rs_ann', 'staff', 'update');
GRANT SELECT (name) ON staff TO rs_bob;

-- A role that a policy or a column names cannot be dropped.
RESET ROLE;
DROP ROLE rs_bob;
DROP OWNED BY rs_bob;
DROP ROLE rs_bob;
SELECT policyname FROM pg_policies WHERE schemaname = current_schema;
