-- Foreign keys that share a column act as in PostgreSQL, unless one's action would hide a row's parent from another. That gives 0A000.
CREATE TABLE tenant (id int PRIMARY KEY);
CREATE TABLE truck (tenant int REFERENCES tenant ON UPDATE CASCADE ON DELETE CASCADE, id int, PRIMARY KEY (tenant, id));
CREATE TABLE driver (tenant int REFERENCES tenant ON UPDATE CASCADE ON DELETE CASCADE, id int, PRIMARY KEY (tenant, id));
CREATE TABLE trip (
    tenant int, id int, truck int, driver int, relief int, PRIMARY KEY (tenant, id),
    FOREIGN KEY (tenant, truck) REFERENCES truck ON UPDATE CASCADE ON DELETE CASCADE,
    FOREIGN KEY (tenant, driver) REFERENCES driver ON UPDATE CASCADE ON DELETE CASCADE,
    FOREIGN KEY (tenant, relief) REFERENCES driver ON UPDATE CASCADE ON DELETE SET NULL (relief)
);
CREATE TABLE toll (
    tenant int REFERENCES tenant ON UPDATE CASCADE ON DELETE CASCADE DEFERRABLE INITIALLY DEFERRED, trip int, truck int,
    FOREIGN KEY (tenant, trip) REFERENCES trip ON UPDATE CASCADE ON DELETE CASCADE DEFERRABLE INITIALLY DEFERRED,
    FOREIGN KEY (tenant, truck) REFERENCES truck ON UPDATE CASCADE ON DELETE CASCADE DEFERRABLE INITIALLY DEFERRED
) DISTRIBUTED REPLICATED;
INSERT INTO tenant VALUES (1), (2), (3);
INSERT INTO truck SELECT id, generate_series(7, 8) FROM tenant;
INSERT INTO driver SELECT id, generate_series(7, 9) FROM tenant;
INSERT INTO trip SELECT t.id, 10 * t.id + n, truck, driver, relief
FROM tenant t, (VALUES (1, 7, 8, 9), (2, NULL, 7, 8), (3, 8, NULL, NULL)) v (n, truck, driver, relief);
INSERT INTO toll SELECT tenant, id, truck FROM trip;
UPDATE tenant SET id = 50 WHERE id = 2;
TABLE trip;
UPDATE driver SET id = id - 1;
UPDATE truck SET id = id - 1;
TABLE trip;
UPDATE tenant SET id = 2 WHERE id = 50;
-- expect: 0A000
UPDATE tenant SET id = id - 1;
TABLE tenant;
TABLE truck;
TABLE trip;
-- The way round.
BEGIN;
UPDATE tenant SET id = -id;
UPDATE tenant SET id = -id - 1;
COMMIT;
TABLE trip;
TABLE toll;
DELETE FROM driver WHERE id = 8;
DELETE FROM tenant WHERE id = 1;
TABLE trip;
TABLE toll;

-- The first cascade makes two rows equal, and changes the shared column of only one.
CREATE TABLE port (region int, id int, UNIQUE (region, id));
CREATE TABLE ship (region int, id int, name text, UNIQUE (region, id));
CREATE TABLE voyage (
    n int, region int, port int, ship int,
    FOREIGN KEY (region, port) REFERENCES port (region, id) ON UPDATE CASCADE,
    FOREIGN KEY (region, ship) REFERENCES ship (region, id) ON UPDATE CASCADE
);
INSERT INTO port VALUES (2, 1), (1, 2);
INSERT INTO ship VALUES (1, 5, 'first'), (2, 5, 'second');
INSERT INTO voyage VALUES (1, 1, 2, 5), (2, 2, 1, 5);
-- expect: 0A000
WITH moved AS (UPDATE ship SET region = region - 1) UPDATE port SET region = 1, id = NULL;
SELECT n, port, name FROM voyage JOIN ship ON (ship.region, id) = (voyage.region, voyage.ship);

-- The first cascade would take the row away from the second, and leave it with a parent that stays.
INSERT INTO ship VALUES (9, 5, 'bystander');
-- expect: 0A000
WITH moved AS (UPDATE ship SET region = 9, id = 6 WHERE region = 2) UPDATE port SET region = 9 WHERE region = 2;
TABLE voyage;
