-- A partial unique index holds among the rows that pass its predicate, and says nothing of the others.
CREATE TYPE standing AS ENUM ('active', 'closed');
CREATE TABLE account (id integer, email text, closed_on date, standing standing DEFAULT 'active', owner integer);
INSERT INTO account VALUES (1, 'a', NULL, 'active', 1), (2, 'a', '2024-01-01', 'closed', 1), (3, 'a', '2024-01-02', 'closed', 1);
CREATE UNIQUE INDEX wrong ON account (email) WHERE id > 1;
CREATE UNIQUE INDEX wrong ON account (email) WHERE closed_on < current_date;
CREATE UNIQUE INDEX wrong ON account (email) WHERE nothing;
CREATE UNIQUE INDEX one_open ON account (email) WHERE closed_on IS NULL;
CREATE UNIQUE INDEX one_active ON account (owner) WHERE standing = 'active';
CREATE INDEX late ON account (closed_on) WHERE id > 100;
INSERT INTO account (id, email) VALUES (4, 'a');
INSERT INTO account (id, email) VALUES (4, 'b'), (5, 'b');
INSERT INTO account (id, email, closed_on) VALUES (4, 'b', NULL), (5, 'b', '2024-01-03'), (6, 'a', '2024-01-04');
UPDATE account SET closed_on = NULL WHERE id = 2;
UPDATE account SET standing = 'active' WHERE id = 2;
UPDATE account SET closed_on = '2024-02-01' WHERE id = 1;
UPDATE account SET closed_on = NULL WHERE id = 2;
SELECT email, count(*) FROM account GROUP BY email ORDER BY email;
SELECT count(*) FROM account a JOIN account b USING (email);
SELECT id FROM account WHERE email = 'a' ORDER BY id;
SELECT id FROM account WHERE closed_on = '2024-01-03';
CREATE TABLE letter (email text REFERENCES account (email));
ALTER TABLE account ADD UNIQUE USING INDEX one_open;
ALTER TABLE account ADD PRIMARY KEY (id);
INSERT INTO account (id, email) VALUES (7, 'a') ON CONFLICT (id) DO NOTHING;
INSERT INTO account (id, email) VALUES (5, 'c') ON CONFLICT (id) DO UPDATE SET closed_on = NULL;
-- expect: 0A000
INSERT INTO account (id, email) VALUES (7, 'a') ON CONFLICT (email) WHERE closed_on IS NULL DO NOTHING;
-- expect: 0A000
INSERT INTO account (id, email) VALUES (7, 'a') ON CONFLICT DO NOTHING;
ALTER TABLE account RENAME closed_on TO ended;
SELECT pg_get_indexdef('one_open'::regclass), pg_get_expr(indpred, indrelid) FROM pg_index WHERE indexrelid = 'one_active'::regclass;
CREATE TABLE twin (extra integer, LIKE account INCLUDING INDEXES);
INSERT INTO twin (id, email, ended) VALUES (1, 'a', NULL), (2, 'a', '2024-01-01');
INSERT INTO twin (id, email) VALUES (3, 'a');
ALTER TABLE twin DROP COLUMN ended;
INSERT INTO twin (id, email) VALUES (3, 'a');
