-- A query that groups by a primary key that is a hint, and shows another column, fails if a group has several values of it.
-- That test made the query count as volatile, so a function that holds it could not be called for each row.
CREATE TABLE shipper (id int PRIMARY KEY NOT ENFORCED, name text, region int) DISTRIBUTED BY (region);
INSERT INTO shipper SELECT i, 'shipper ' || i, i % 3 FROM generate_series(1, 9) i;
CREATE TABLE charge (shipper int, amount int) DISTRIBUTED BY (shipper);
INSERT INTO charge SELECT i % 7, i FROM generate_series(1, 30) i;
CREATE VIEW billed AS SELECT s.id, s.name, sum(amount) FROM shipper s JOIN charge ON shipper = s.id GROUP BY s.id;

CREATE FUNCTION line(who int) RETURNS text LANGUAGE sql STABLE AS $$ SELECT name || ': ' || sum FROM billed WHERE id = who $$;
SELECT amount, line(shipper), line(shipper + 1) FROM charge;
SELECT amount FROM charge WHERE line(shipper) LIKE '%3:%';
CREATE FUNCTION lines(who int) RETURNS SETOF billed LANGUAGE sql AS 'SELECT * FROM billed WHERE id < who';
SELECT amount, l.* FROM charge, lines(shipper) l;
SELECT amount, l.* FROM charge LEFT JOIN lines(shipper - 1) l ON true;
