-- A column's default that calls a function with a random OFFSET draws anew for each row.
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
CREATE FUNCTION courier_above(least_id int) RETURNS int LANGUAGE plpgsql AS $$
BEGIN RETURN (SELECT id FROM courier WHERE id > least_id ORDER BY id OFFSET floor(random() * 5) LIMIT 1); END $$;
CREATE TABLE letter (id int PRIMARY KEY, a int DEFAULT any_courier(), b int DEFAULT courier_above(5) + 100);
CREATE VIEW spread AS SELECT count(a) AS a, count(DISTINCT a) > 1 AS a_varies, count(b) AS b, count(DISTINCT b) > 1 AS b_varies, min(b) > 105 AS fits FROM letter;
INSERT INTO letter VALUES (1) RETURNING a BETWEEN 1 AND 10;
INSERT INTO letter SELECT generate_series(1, 100) ON CONFLICT DO NOTHING;
SELECT * FROM spread;
INSERT INTO letter SELECT generate_series(1, 100), 0, 0 ON CONFLICT (id) DO UPDATE SET a = DEFAULT, b = DEFAULT;
SELECT * FROM spread;
DELETE FROM letter;
MERGE INTO letter USING parcel ON letter.id = parcel.id WHEN NOT MATCHED THEN INSERT (id) VALUES (parcel.id);
SELECT * FROM spread;
MERGE INTO letter USING parcel ON letter.id = parcel.id WHEN MATCHED THEN UPDATE SET a = DEFAULT, b = DEFAULT;
SELECT * FROM spread;
CREATE FUNCTION hire() RETURNS int LANGUAGE plpgsql AS $$ BEGIN INSERT INTO courier VALUES (11); RETURN 0; END $$;
INSERT INTO parcel VALUES (hire()) RETURNING id, drawn BETWEEN 1 AND 10;
INSERT INTO parcel SELECT * FROM hire() RETURNING id, drawn BETWEEN 1 AND 10;
