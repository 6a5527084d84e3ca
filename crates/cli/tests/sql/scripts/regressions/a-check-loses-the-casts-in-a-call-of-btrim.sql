-- ALTER COLUMN ... TYPE failed with 42883 if a check passed a varchar to `btrim` or `substring`, and the new type is no string.
-- Cause: PostgreSQL keeps the cast to text in a plain call, but not in TRIM or SUBSTRING ... FROM. Both were read as the latter.
CREATE TABLE dock (id int, code varchar(5) CHECK (btrim(code) <> ''));
ALTER TABLE dock ALTER code TYPE int USING code::int;

CREATE TABLE parcel (id int, label varchar(36) CHECK (substring(label, 1, 1) <> '0'));
ALTER TABLE parcel ALTER label TYPE uuid USING label::uuid;
-- PostgreSQL drops a call that casts a date to a date, so its check compares the whole timestamp afterwards.
CREATE TABLE closed (id int, day date CHECK (date(day) <= '2020-01-01')) DISTRIBUTED BY (id);
ALTER TABLE closed ALTER day TYPE timestamp;
INSERT INTO closed VALUES (1, '2020-01-01 12:00');
CREATE TABLE open (id int CHECK (int4(id) <= 2), day date CHECK (date(day + 1) <= '2020-01-02'), at timestamp CHECK (date(at) <= '2020-01-01'));
ALTER TABLE open ALTER id TYPE numeric, ALTER at TYPE timestamptz;
INSERT INTO open (id) VALUES (2.25);
INSERT INTO open (at) VALUES ('2020-01-01 12:00');

-- The checks go on meaning what they did.
CREATE TABLE berth (id int, code varchar(5) CHECK (ltrim(code, '1') <> '' AND rtrim(code, '0') = code));
ALTER TABLE berth ALTER code TYPE int USING code::int;
INSERT INTO berth VALUES (1, 11);
INSERT INTO berth VALUES (2, 20);
INSERT INTO berth VALUES (3, 12);
INSERT INTO parcel VALUES (1, '00000000-0000-0000-0000-000000000001');

-- SQL's own syntax keeps no cast, so this one goes on to count bytes.
CREATE TABLE seal (id int, mark varchar(9) CHECK (length(SUBSTRING(mark FROM 2)) < 2)) DISTRIBUTED BY (id);
ALTER TABLE seal ALTER mark TYPE bytea USING mark::bytea;
INSERT INTO seal VALUES (1, 'ab');
INSERT INTO seal VALUES (2, 'abc');
