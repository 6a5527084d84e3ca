-- One UPDATE renumbers stop (1, 2) to (1, 1), and moves stop (3, 2) into its place. A trip from and to the moved stop ends up
-- with the other stop as its destination, without an error. PostgreSQL's answer depends on no order of rows: in the other
-- order its UPDATE fails with 23505.
-- Promise: foreign keys and their actions hold, and a result equals PostgreSQL's.
-- Cause: the first cascade gives the trip region 1, and the second takes its (1, 2) for the old key. That is now refused.
-- Control: the same two changes in two statements agree.
CREATE TABLE stop (region int, id int, PRIMARY KEY (region, id));
CREATE TABLE trip (
    name text, region int, origin int, destination int,
    FOREIGN KEY (region, origin) REFERENCES stop ON UPDATE CASCADE,
    FOREIGN KEY (region, destination) REFERENCES stop ON UPDATE CASCADE
);
INSERT INTO stop VALUES (1, 2), (3, 2);
INSERT INTO trip VALUES ('stays', 1, 2, 2), ('moves', 3, 2, 2);
BEGIN;
UPDATE stop SET id = 1 WHERE region = 1;
UPDATE stop SET region = 1 WHERE region = 3;
SELECT * FROM trip;
ROLLBACK;
-- expect: 0A000
UPDATE stop SET region = 1, id = CASE region WHEN 1 THEN 1 ELSE id END;
SELECT * FROM trip;
