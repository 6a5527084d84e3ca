-- Primary and unique keys are enforced by every kind of write.
CREATE TABLE account (id int PRIMARY KEY, name text, balance numeric(10,2));
INSERT INTO account VALUES (1, 'ann', 10), (2, 'bob', 20), (3, 'cy', 30);
INSERT INTO account VALUES (1, 'again', 0);
INSERT INTO account VALUES (4, 'dee', 0), (4, 'dee', 0);
INSERT INTO account VALUES (NULL, 'nobody', 0);
INSERT INTO account SELECT n, 'n' || n, n FROM generate_series(4, 3000) n;
INSERT INTO account SELECT n, 'n' || n, n FROM generate_series(3000, 6000) n;
UPDATE account SET id = 2 WHERE id = 1;
UPDATE account SET id = 7000 WHERE id IN (1, 2);
UPDATE account SET id = id + 10000 WHERE id < 3 RETURNING *;
UPDATE account SET balance = 0 WHERE id % 2 = 0;
SELECT count(*), sum(id), sum(balance) FROM account;

-- A key that a transaction has deleted is free, and one that a savepoint brings back is not.
BEGIN;
DELETE FROM account WHERE id = 5;
INSERT INTO account VALUES (5, 'new', 1);
SAVEPOINT s;
INSERT INTO account VALUES (5, 'newer', 2);
ROLLBACK TO s;
DELETE FROM account WHERE id = 6;
INSERT INTO account VALUES (-1, 'undone', 2);
ROLLBACK TO s;
INSERT INTO account VALUES (-1, 'done', 2);
SAVEPOINT t;
INSERT INTO account VALUES (6, 'twice', 2);
ROLLBACK TO t;
COMMIT;
SELECT * FROM account WHERE id IN (-1, 5, 6) ORDER BY id;

-- NULLs differ, unless the key says otherwise. Values are equal as their type has it.
CREATE TABLE pair (a int, b text, c int, UNIQUE (a, b)) DISTRIBUTED BY (a);
INSERT INTO pair VALUES (1, NULL), (1, NULL), (NULL, 'x'), (NULL, 'x'), (1, 'x'), (1, 'y');
INSERT INTO pair VALUES (1, 'x');
UPDATE pair SET b = 'x' WHERE b = 'y';
UPDATE pair SET b = 'z' WHERE b IS NULL;
CREATE TABLE strict_pair (a int, b text, UNIQUE NULLS NOT DISTINCT (a, b));
INSERT INTO strict_pair VALUES (1, NULL), (NULL, NULL);
INSERT INTO strict_pair VALUES (1, NULL);
INSERT INTO strict_pair VALUES (NULL, NULL);
CREATE TABLE loose (n numeric UNIQUE, f float8 UNIQUE, i interval UNIQUE, c bpchar UNIQUE, a numeric[] UNIQUE) DISTRIBUTED REPLICATED;
INSERT INTO loose VALUES (1.0, 0, '1 day', 'a', '{1.0}'), (2, 'NaN', NULL, NULL, NULL);
INSERT INTO loose (n) VALUES (1.00);
INSERT INTO loose (f) VALUES ('-0');
INSERT INTO loose (f) VALUES ('NaN');
INSERT INTO loose (i) VALUES ('24 hours');
INSERT INTO loose (c) VALUES ('a  ');
INSERT INTO loose (a) VALUES ('{1}');
CREATE TABLE amounts (n numeric PRIMARY KEY);
INSERT INTO amounts VALUES (1.0), (2.5);
INSERT INTO amounts VALUES (2.500);
CREATE TABLE spans (i interval PRIMARY KEY);
INSERT INTO spans VALUES ('1 mon'), ('30 days');

-- Deferrable keys.
CREATE TABLE seat (n int PRIMARY KEY DEFERRABLE, later int, UNIQUE (n, later) DEFERRABLE INITIALLY DEFERRED);
INSERT INTO seat SELECT n, n FROM generate_series(1, 50) n;
UPDATE seat SET n = n + 1;
UPDATE seat SET n = n / 2;
CREATE TABLE queue (place int UNIQUE DEFERRABLE INITIALLY DEFERRED, who text);
INSERT INTO queue VALUES (1, 'a'), (1, 'b');
BEGIN;
INSERT INTO queue VALUES (1, 'a'), (1, 'b');
UPDATE queue SET place = 2 WHERE who = 'b';
COMMIT;
BEGIN;
INSERT INTO queue VALUES (1, 'c');
COMMIT;
SELECT * FROM queue ORDER BY place;

-- Keys that are added later, and dropped.
CREATE TABLE later (note text, id int, day date);
INSERT INTO later SELECT 'n' || n, n % 500, date '2025-01-01' + n FROM generate_series(1, 600) n;
ALTER TABLE later ADD PRIMARY KEY (id);
CREATE UNIQUE INDEX ON later (id);
DELETE FROM later WHERE day > '2025-01-01'::date + 500;
INSERT INTO later VALUES ('no id', NULL, NULL);
ALTER TABLE later ADD PRIMARY KEY (id);
DELETE FROM later WHERE id IS NULL;
ALTER TABLE later ADD PRIMARY KEY (id);
ALTER TABLE later ADD PRIMARY KEY (day);
INSERT INTO later VALUES ('again', 7, NULL);
ALTER TABLE later ALTER id DROP NOT NULL;
DROP INDEX later_pkey;
ALTER TABLE later RENAME CONSTRAINT later_pkey TO later_key;
ALTER TABLE later DROP CONSTRAINT later_key;
INSERT INTO later VALUES ('again', 7, NULL);
CREATE UNIQUE INDEX later_both ON later (id, note);
INSERT INTO later VALUES ('again', 7, NULL);
ALTER TABLE later ADD CONSTRAINT promoted PRIMARY KEY USING INDEX later_both;
ALTER TABLE later DROP COLUMN note;
INSERT INTO later VALUES (7, NULL);
SELECT count(*), sum(id) FROM later;

-- Mistakes in definitions.
CREATE TABLE bad (a int PRIMARY KEY, b int PRIMARY KEY);
CREATE TABLE bad (a int, PRIMARY KEY (b));
CREATE TABLE bad (a int, UNIQUE (a, a));
CREATE TABLE bad (a json PRIMARY KEY);
CREATE TABLE bad (a int CONSTRAINT account UNIQUE);
CREATE TABLE bad (a int CONSTRAINT c CHECK (a > 0) CONSTRAINT c UNIQUE);
CREATE TABLE bad (a int NOT NULL DEFERRABLE);
CREATE TABLE bad (a int REFERENCES nowhere);
CREATE TABLE bad (a int REFERENCES pair);
CREATE TABLE bad (a int, b int, FOREIGN KEY (a, b) REFERENCES account);

-- The catalogs.
CREATE TABLE entry (
    id bigint, line int, account int REFERENCES account ON DELETE CASCADE, parent bigint, parent_line int CHECK (parent_line > 0),
    PRIMARY KEY (id, line), UNIQUE (id, line), CONSTRAINT by_account UNIQUE (account, id) DEFERRABLE,
    FOREIGN KEY (parent_line, parent) REFERENCES entry (line, id) MATCH FULL DEFERRABLE INITIALLY DEFERRED
);
CREATE TABLE entry_copy (LIKE entry INCLUDING ALL);
COMMENT ON CONSTRAINT by_account ON entry IS 'one for each';
SELECT conrelid::regclass::text, conname, contype, condeferrable, condeferred, convalidated, connoinherit, conkey, confkey, confrelid::regclass::text,
    conindid::regclass::text, confupdtype, confdeltype, confmatchtype, pg_get_constraintdef(oid), obj_description(oid, 'pg_constraint')
FROM pg_constraint WHERE connamespace = current_schema::regnamespace ORDER BY 1, 2;
SELECT indexrelid::regclass::text, indisunique, indisprimary, indimmediate, indnullsnotdistinct, indkey::text
FROM pg_index JOIN pg_class ON oid = indrelid WHERE relnamespace = current_schema::regnamespace ORDER BY 1;
SELECT indisprimary FROM pg_index WHERE indexrelid = 'entry_pkey'::regclass;
SELECT table_name, constraint_name, constraint_type, is_deferrable, initially_deferred, nulls_distinct FROM information_schema.table_constraints
WHERE table_schema = current_schema AND constraint_name NOT LIKE '%not_null' ORDER BY 1, 2;
SELECT table_name, constraint_name, column_name, ordinal_position, position_in_unique_constraint FROM information_schema.key_column_usage
WHERE table_schema = current_schema ORDER BY 1, 2, 3;
SELECT table_name, column_name, constraint_name FROM information_schema.constraint_column_usage WHERE table_schema = current_schema ORDER BY 1, 2, 3;
SELECT table_name, constraint_name FROM information_schema.constraint_table_usage WHERE table_schema = current_schema ORDER BY 1, 2;
SELECT constraint_name, unique_constraint_name, match_option, update_rule, delete_rule FROM information_schema.referential_constraints
WHERE constraint_schema = current_schema ORDER BY 1;

-- A primary key determines its table's other columns.
SELECT a.id, a.name, count(p.a), (SELECT a.balance + 1) FROM account a LEFT JOIN pair p ON p.a = a.id - 10000 WHERE a.id > 2998 GROUP BY a.id ORDER BY 1;
SELECT name FROM account GROUP BY balance;
SELECT name FROM account GROUP BY ROLLUP (id);
SELECT later FROM seat GROUP BY n;
SELECT c FROM pair GROUP BY a, b;

-- A hint determines them only where the rows bear it out, and stops nothing.
CREATE TABLE hinted (id int PRIMARY KEY NOT ENFORCED, v int) DISTRIBUTED RANDOMLY;
SELECT v FROM hinted GROUP BY id;
-- expect: 0A000
INSERT INTO hinted VALUES (1, 1) ON CONFLICT (id) DO NOTHING;

DROP TABLE account;
CREATE TABLE kind (name text, code int PRIMARY KEY);
CREATE TABLE thing (code int REFERENCES kind);
ALTER TABLE kind DROP COLUMN code;
DROP TABLE account CASCADE;
SELECT conname FROM pg_constraint WHERE conrelid = 'entry'::regclass ORDER BY 1;
