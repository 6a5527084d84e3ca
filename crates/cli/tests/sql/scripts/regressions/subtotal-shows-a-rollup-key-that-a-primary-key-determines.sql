-- In a subtotal, a ROLLUP key is NULL, and so is what is computed from it. If the key is a cast that changes nothing, of a column that the
-- grouped primary key determines, the column's real value is used instead.
-- Cause: crates/sql/src/query/grouping.rs finds the key in an output by its bound form, which lacks that cast.
CREATE TABLE shipper (id int PRIMARY KEY, name varchar(10));
INSERT INTO shipper VALUES (1, 'North'), (2, 'South');
SELECT id, lower(name), count(*) FROM shipper GROUP BY id, ROLLUP (name::text);
