-- A primary key that is in every grouping set determines its table's other columns.
CREATE TABLE customer (id int PRIMARY KEY, name text, code char(4));
INSERT INTO customer VALUES (1, 'a', 'x'), (2, 'b', NULL), (3, NULL, 'z');
CREATE TABLE sale AS SELECT g % 4 AS customer, date '2025-01-25' + g AS day, g AS amount FROM generate_series(0, 11) g;
SELECT c.id, c.name, c.code, amount % 3, count(*) FROM customer c JOIN sale ON customer = c.id GROUP BY c.id, ROLLUP (amount % 3) ORDER BY 1, 4;
SELECT id, name, code, (SELECT code || '!') FROM customer GROUP BY GROUPING SETS ((id, name), (id)) ORDER BY 1, 2;
SELECT name FROM customer GROUP BY GROUPING SETS ((id), (code));

-- So does one that is a hint, while the rows bear it out.
CREATE TABLE shipper (id int PRIMARY KEY NOT ENFORCED, name varchar(9), depot int, terms json, rate numeric(6, 2), tags text[]) DISTRIBUTED BY (depot);
INSERT INTO shipper VALUES (1, 'a', 7, '{"a": 1}', 1.5, '{a}'), (2, NULL, 8, NULL, NULL, NULL), (5, 'e', 9, '[]', 2, '{}');
SELECT s.*, sum(amount) FROM shipper s FULL JOIN sale ON customer = s.id GROUP BY s.id ORDER BY 1;
SELECT id, upper(name), (SELECT count(*) FROM sale WHERE amount > depot) FROM shipper GROUP BY id, ROLLUP (rate) HAVING depot < 9 ORDER BY depot;
SELECT id, depot::bigint, depot + 5000000000 FROM shipper GROUP BY id, ROLLUP (depot::bigint) ORDER BY 1, 2;
CREATE VIEW named AS SELECT id, name, count(*) FROM shipper GROUP BY id;
SELECT * FROM named JOIN customer USING (id) WHERE named.name = 'a';
ALTER TABLE shipper DROP CONSTRAINT shipper_pkey;

-- A function that reads a table may be called on a key that is an expression.
CREATE TABLE rate (month date, factor int);
INSERT INTO rate VALUES ('2025-01-01', 2), ('2025-02-01', 3);
CREATE FUNCTION rate_of(m date) RETURNS int LANGUAGE sql STABLE STRICT AS 'SELECT factor FROM rate WHERE month = m';
CREATE FUNCTION start_of(n int) RETURNS date LANGUAGE sql STABLE AS 'SELECT month FROM rate WHERE factor = n';
SELECT sum(amount) * rate_of(date_trunc('month', day)::date) FROM sale GROUP BY ROLLUP (date_trunc('month', day)) ORDER BY 1;
SELECT amount % 4, rate_of(start_of(amount % 4)) FROM sale GROUP BY amount % 4 HAVING start_of(amount % 4) IS NOT NULL ORDER BY start_of(amount % 4);
SELECT start_of(amount % 3 + count(*)::int - 3) FROM sale GROUP BY amount % 3 ORDER BY 1;
SELECT start_of(amount % 3) FROM sale GROUP BY amount % 4;
SELECT (SELECT amount % 4) FROM sale GROUP BY amount % 4;
SELECT (SELECT start_of(amount % 4)) FROM sale GROUP BY amount % 4;
SELECT customer, start_of(customer % 4), (SELECT start_of(customer % 4)) FROM sale GROUP BY customer, ROLLUP (customer % 4) ORDER BY 1, 2;
SELECT DISTINCT ON (start_of(customer)) amount FROM sale ORDER BY start_of(customer) DESC, amount;
SELECT DISTINCT ON ((SELECT customer % 2)) amount FROM sale ORDER BY (SELECT customer % 2), amount DESC;
SELECT DISTINCT ON ((SELECT max(id) FROM customer WHERE id <= customer)) amount FROM sale ORDER BY (SELECT max(id) FROM customer WHERE id <= customer), amount;

-- A `varchar` that is taken as text is the key that casts it, and a bare one is not.
CREATE TABLE carrier (id int PRIMARY KEY, name varchar(10), code varchar(4));
INSERT INTO carrier VALUES (1, 'North', 'n'), (2, 'South', 's');
SELECT id, name, lower(name), name || '!', name = 'North', name IN ('North', 'x'), name LIKE 'N%', concat(name, '.'), nullif(name, 'South'),
    coalesce(name, 'all'), length(name) + length(code), name < code, count(*) FROM carrier GROUP BY id, ROLLUP (name::text);
SELECT name, upper(name), name::text FROM carrier GROUP BY name, ROLLUP (name::text);
SELECT id, lower(name), upper(name) FROM carrier GROUP BY id, ROLLUP (lower(name::text));
SELECT id, lower(name::text), max(upper(name)) FROM carrier GROUP BY id, ROLLUP (name::text) HAVING name <> 'South';
SELECT lower(name), count(*) FROM carrier GROUP BY lower(name::text);

-- A key with a subquery may be spelled in another way.
SELECT c.id + (SELECT 1) FROM carrier c GROUP BY id + (SELECT 1);
SELECT (SELECT o.name FROM carrier o WHERE o.id = c.id % 2 + 1), count(*) FROM carrier c
    GROUP BY (SELECT name FROM carrier o WHERE id = c.id % 2 + 1) HAVING (SELECT o.name FROM carrier o WHERE id = c.id % 2 + 1) > 'O';
SELECT length(c.name) IN (SELECT id + 3 FROM carrier), grouping(length(c.name) IN (SELECT id + 3 FROM carrier)), (SELECT 1), sum(id + (SELECT 1))
    FROM carrier c GROUP BY ROLLUP (length(name) IN (SELECT carrier.id + 3 FROM carrier));
SELECT length(c.name) + (SELECT 1) FROM carrier c GROUP BY length(name) + (SELECT 2);
SELECT unnest(ARRAY[length(c.name) + (SELECT 1)]) FROM carrier c GROUP BY length(name) + (SELECT 1);
SELECT DISTINCT c.id + (SELECT 1) FROM carrier c ORDER BY id + (SELECT 1);
SELECT DISTINCT ON (c.id + (SELECT 1)) name FROM carrier c ORDER BY id + (SELECT 1);
SELECT id, CASE name WHEN 'North' THEN 1 ELSE 0 END FROM carrier GROUP BY id, ROLLUP (name::text);
