-- A change of DateStyle bears only on what reads a date from a text.
CREATE TABLE event AS SELECT id, timestamptz '2024-01-31 20:00+00' AS at, timestamp '2024-01-31 20:00' AS local FROM generate_series(1, 4) id;
BEGIN;
DECLARE zoned CURSOR FOR SELECT to_char(at, 'YYYY'), extract(day FROM at), date_trunc('month', at), at::text, concat(at, '!'),
    to_timestamp(id / 9 || '1', 'DD'), date '01/02/2024', at AT TIME ZONE 'Asia/Tokyo' FROM event;
DECLARE plain CURSOR FOR SELECT to_char(local, 'YYYY HH24'), to_date(id / 9 || '1', 'DD') FROM event;
FETCH zoned;
FETCH plain;
SET LOCAL datestyle = 'ISO, DMY';
FETCH zoned;
SET LOCAL timezone = 'Asia/Tokyo';
FETCH plain;
COMMIT;
