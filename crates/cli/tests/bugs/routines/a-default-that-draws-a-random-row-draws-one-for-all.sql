-- A column's default that calls a function with a random OFFSET gives every row of a statement the same value.
--
-- Promise: a volatile call gives one fresh value for each row.
-- Cause: a default is not inlined, so its call is made once beforehand. `Invocation::is_for_rows` would refuse that, but
-- it is set only under a FROM clause.
-- Control: the same call, written in the select list.
CREATE TABLE courier AS SELECT generate_series(1, 10) AS id;
CREATE FUNCTION any_courier() RETURNS int LANGUAGE sql AS 'SELECT id FROM courier ORDER BY id OFFSET floor(random() * 10) LIMIT 1';
CREATE TABLE parcel (id int, written int, drawn int DEFAULT any_courier());
INSERT INTO parcel (id, written) SELECT id, any_courier() FROM generate_series(1, 200) id;
SELECT count(DISTINCT written) > 1 FROM parcel;
SELECT count(DISTINCT drawn) > 1 AS inserted FROM parcel;
UPDATE parcel SET drawn = DEFAULT;
SELECT count(DISTINCT drawn) > 1 AS updated FROM parcel;
ALTER TABLE parcel ADD added int DEFAULT any_courier();
SELECT count(DISTINCT added) > 1 FROM parcel;
