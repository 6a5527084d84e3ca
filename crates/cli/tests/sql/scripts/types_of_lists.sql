-- Several constants in an IN list take the type that they have in common with the sought value. One alone does not, nor does ANY.
CREATE TABLE rates (id int, rate real, fixed char(4), loose varchar(4));
INSERT INTO rates VALUES (1, 0.1, 'a', 'a '), (2, 0.5, 'b', 'b'), (3, 16777217, '', ' '), (4, NULL, NULL, NULL);

SELECT id, rate IN (0.1, 0.5), rate NOT IN (0.1, 0.2), rate IN (16777217, 0), rate IN (0.1, 0.2::float8) FROM rates;
SELECT id, rate IN (0.1), rate IN (0.1, id), rate IN (0.1, id, 7), rate = ANY (ARRAY[0.1, 0.5]) FROM rates;
SELECT id, fixed IN ('a '::text, 'c'), loose IN ('a'::char(2), 'c'), loose IN ('a'::char(2)) FROM rates;
CREATE VIEW low_rates AS SELECT id FROM rates WHERE rate IN (0.1, 0.2);
SELECT * FROM low_rates;
