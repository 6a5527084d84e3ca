-- After ALTER COLUMN ... TYPE, a check that passed a date to `timezone` converts the timestamp the other way.
-- Cause: PostgreSQL keeps the cast to timestamptz in a plain call, but not in AT TIME ZONE. Both are stored alike here.
SET timezone = 'UTC';
CREATE TABLE closed (id int, day date CHECK (timezone('Asia/Tokyo', day) <= '2020-01-01 12:00')) DISTRIBUTED BY (id);
ALTER TABLE closed ALTER day TYPE timestamp;
INSERT INTO closed VALUES (1, '2020-01-01 12:00');

-- So it is for a plain call of `substring`, if the new type has one of its own.
CREATE TABLE seal (id int, mark varchar(9) CHECK (length(substring(mark, 2)) < 2)) DISTRIBUTED BY (id);
ALTER TABLE seal ALTER mark TYPE bytea USING mark::bytea;
INSERT INTO seal VALUES (1, 'ab');

-- TRIM is read as a plain call if it would have no meaning otherwise. PostgreSQL refuses the change with 42883.
CREATE TABLE dock (id int, code varchar(5) CHECK (TRIM(code) <> ''));
ALTER TABLE dock ALTER code TYPE int USING code::int;

-- A cast that is written as a call, and has no meaning for the new type, gives 42846 for PostgreSQL's 42883.
CREATE TABLE gate (id int, is_open int CHECK (bool(is_open)));
ALTER TABLE gate ALTER is_open TYPE bigint;
