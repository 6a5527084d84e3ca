-- ALTER COLUMN ... TYPE fails with 42883 if a check passes a varchar to `btrim` or `substring`, and the new type is no string.
-- Cause: PostgreSQL keeps the cast to text in a plain call, but not in TRIM or SUBSTRING ... FROM. Both are stored alike here.
CREATE TABLE dock (id int, code varchar(5) CHECK (btrim(code) <> ''));
ALTER TABLE dock ALTER code TYPE int USING code::int;

CREATE TABLE parcel (id int, label varchar(36) CHECK (substring(label, 1, 1) <> '0'));
ALTER TABLE parcel ALTER label TYPE uuid USING label::uuid;
-- PostgreSQL drops a call that casts a date to a date, so its check compares the whole timestamp afterwards.
CREATE TABLE closed (id int, day date CHECK (date(day) <= '2020-01-01')) DISTRIBUTED BY (id);
ALTER TABLE closed ALTER day TYPE timestamp;
INSERT INTO closed VALUES (1, '2020-01-01 12:00');
