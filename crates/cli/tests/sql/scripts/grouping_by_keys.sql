-- A primary key that is in every grouping set determines its table's other columns.
CREATE TABLE customer (id int PRIMARY KEY, name text, code char(4));
INSERT INTO customer VALUES (1, 'a', 'x'), (2, 'b', NULL), (3, NULL, 'z');
CREATE TABLE sale AS SELECT g % 4 AS customer, date '2025-01-25' + g AS day, g AS amount FROM generate_series(0, 11) g;
SELECT c.id, c.name, c.code, amount % 3, count(*) FROM customer c JOIN sale ON customer = c.id GROUP BY c.id, ROLLUP (amount % 3) ORDER BY 1, 4;
SELECT id, name, code, (SELECT code || '!') FROM customer GROUP BY GROUPING SETS ((id, name), (id)) ORDER BY 1, 2;
SELECT name FROM customer GROUP BY GROUPING SETS ((id), (code));

-- So does one that is a hint, while the rows bear it out.
CREATE TABLE shipper (id int PRIMARY KEY, name varchar(9), depot int, terms json, rate numeric(6, 2), tags text[]) DISTRIBUTED BY (depot);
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
