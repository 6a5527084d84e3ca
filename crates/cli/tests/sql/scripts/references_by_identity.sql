-- A view goes on reading the columns, and calling the functions, that it was made with.
CREATE TABLE invoice (id int PRIMARY KEY, old_code int, net int, tax int);
INSERT INTO invoice VALUES (1, 0, 100, 20);
CREATE FUNCTION invoices() RETURNS SETOF invoice LANGUAGE sql STABLE AS 'SELECT * FROM invoice';
CREATE VIEW aliased AS SELECT c, ordinality FROM invoices() WITH ORDINALITY AS i (a, b, c);
CREATE VIEW joined AS SELECT i.tax, (invoice).net FROM invoices() i JOIN invoice USING (id);
CREATE VIEW whole AS SELECT row_to_json(i)::text FROM invoices() i;
ALTER TABLE invoice DROP old_code;
ALTER TABLE invoice DROP net;
ALTER TABLE invoice ALTER tax TYPE numeric;
ALTER TABLE invoice RENAME net TO gross;
ALTER TABLE invoice RENAME tax TO net;
ALTER TABLE invoice ADD tax int;
SELECT * FROM aliased, joined, whole;

CREATE FUNCTION kind(anyelement) RETURNS text LANGUAGE sql IMMUTABLE AS $$ SELECT 'any' $$;
CREATE TABLE kinds (n int CHECK (kind(n) = 'any'), name text DEFAULT kind(1));
CREATE VIEW in_from AS SELECT * FROM kind(1);
CREATE FUNCTION by_default(name text DEFAULT kind(1)) RETURNS text LANGUAGE sql AS 'SELECT name';
CREATE FUNCTION kind(int) RETURNS text LANGUAGE sql IMMUTABLE AS $$ SELECT 'int' $$;
INSERT INTO kinds VALUES (1) RETURNING name, kind(n), by_default();
SELECT * FROM in_from;

-- Only a view that shows a column on the strength of a key depends on it.
CREATE VIEW summed AS SELECT id, sum(net) FROM invoice WHERE gross > 0 GROUP BY id;
CREATE VIEW shown AS SELECT id, net + 1 AS more FROM invoice GROUP BY id;
ALTER TABLE invoice DROP CONSTRAINT invoice_pkey;
ALTER TABLE invoice DROP CONSTRAINT invoice_pkey CASCADE;
SELECT * FROM summed;
SELECT * FROM shown;

-- The actions of one ALTER TABLE go by their kinds.
CREATE TABLE single (a smallint);
INSERT INTO single VALUES (1), (2);
ALTER TABLE single ADD a text DEFAULT 'x' CHECK (b > 0), ALTER b SET DEFAULT 7, ADD b float8 DEFAULT 1 + random(), DROP a;
SELECT a, b < 2 FROM single;
DROP TABLE invoice;
DROP TABLE invoice CASCADE;
SELECT * FROM joined;
