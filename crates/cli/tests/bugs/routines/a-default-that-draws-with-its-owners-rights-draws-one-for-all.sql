-- A default that calls a SECURITY DEFINER function with a random OFFSET gives every row of a statement the same value.
--
-- Promise: a volatile call gives one fresh value for each row.
-- Cause: such a function is not inlined, so its call is made once beforehand.
-- Control: the same function with its caller's rights.
CREATE TABLE courier AS SELECT generate_series(1, 10) AS id;
CREATE FUNCTION any_courier() RETURNS int LANGUAGE sql AS 'SELECT id FROM courier ORDER BY id OFFSET floor(random() * 10) LIMIT 1';
CREATE TABLE parcel (id int, drawn int DEFAULT any_courier());
INSERT INTO parcel SELECT generate_series(1, 200);
SELECT count(DISTINCT drawn) > 1 FROM parcel;
ALTER FUNCTION any_courier() SECURITY DEFINER;
UPDATE parcel SET drawn = DEFAULT;
SELECT count(DISTINCT drawn) > 1 AS as_owner FROM parcel;
