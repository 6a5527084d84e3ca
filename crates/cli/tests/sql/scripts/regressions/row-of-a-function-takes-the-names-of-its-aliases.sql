-- The whole row of `f() x (a, b)`, where `f` returns a table's rows, has that table's field names. Once it has passed through a subquery,
-- those give 42703 here, and the aliases are accepted in their place.
-- Likely cause: the row is bound as a record of the aliased columns, and not as the table's type.
CREATE TABLE shipper (id int, name text);
INSERT INTO shipper VALUES (1, 'North');
CREATE FUNCTION shippers() RETURNS SETOF shipper LANGUAGE sql AS 'SELECT * FROM shipper';
SELECT (y).name FROM (SELECT x AS y FROM shippers() x (a, b)) q;
