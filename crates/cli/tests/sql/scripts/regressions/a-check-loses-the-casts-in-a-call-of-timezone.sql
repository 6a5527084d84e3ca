-- Over ALTER COLUMN ... TYPE, a check keeps the casts of a plain call, but not those of SQL's own syntax.
SET timezone = 'UTC';
CREATE TABLE closed (id int, day date CHECK (timezone('Asia/Tokyo', day) <= '2020-01-01 12:00')) DISTRIBUTED BY (id);
ALTER TABLE closed ALTER day TYPE timestamp;
INSERT INTO closed VALUES (1, '2020-01-01 12:00');

-- So it is for a plain call of `substring`, if the new type has one of its own.
CREATE TABLE seal (id int, mark varchar(9) CHECK (length(substring(mark, 2)) < 2)) DISTRIBUTED BY (id);
ALTER TABLE seal ALTER mark TYPE bytea USING mark::bytea;
INSERT INTO seal VALUES (1, 'ab');

-- TRIM takes no integer, so this change is refused.
CREATE TABLE dock (id int, code varchar(5) CHECK (TRIM(code) <> ''));
ALTER TABLE dock ALTER code TYPE int USING code::int;

-- A cast that is written as a call, and has no meaning for the new type, gives 42883.
CREATE TABLE gate (id int, is_open int CHECK (bool(is_open)));
ALTER TABLE gate ALTER is_open TYPE bigint;

CREATE TABLE spelled (id int, day date CHECK (day AT TIME ZONE 'Asia/Tokyo' <= '2020-01-01 12:00')) DISTRIBUTED BY (id);
ALTER TABLE spelled ALTER day TYPE timestamp;
INSERT INTO spelled VALUES (1, '2020-01-01 12:00');

-- A stored definition keeps that syntax, with each argument in its place.
CREATE VIEW forms AS SELECT TRIM(BOTH 'x' FROM s) AS a, TRIM(LEADING 'x' FROM s) AS b, TRIM(TRAILING FROM s || ' ') AS c, TRIM(s, 'x') AS d,
    SUBSTRING(s FOR 2) AS e, SUBSTRING(s FROM -1 + 3) AS f, SUBSTRING(s SIMILAR 'x#"a_#"x' ESCAPE '#') AS g, POSITION(('b' COLLATE "C") IN s || 'c') AS h,
    OVERLAY(s PLACING 'q' FROM 2 FOR 2) AS i, (at + interval '1 day') AT TIME ZONE ('Asia/' || 'Tokyo') AT TIME ZONE 'UTC' AS j
    FROM (VALUES ('xabx', timestamp '2020-01-01')) t (s, at);
TABLE forms;
