-- A read-only transaction may change its temporary tables, but FOR UPDATE of one gave 25006, and 0A000 under REPEATABLE READ.
-- Cause: the transaction was asked whether it may lock rows, whichever tables they were in.
CREATE TABLE parcel (id int);
CREATE TEMPORARY TABLE picked (id int);
CREATE TEMPORARY VIEW parcels AS TABLE parcel;
INSERT INTO picked VALUES (1);
SET default_transaction_read_only = on;
SELECT id FROM picked FOR UPDATE;
SELECT id FROM picked WHERE id NOT IN (TABLE parcel) FOR SHARE;
UPDATE picked SET id = 2 WHERE id IN (SELECT id FROM picked FOR UPDATE);
SELECT id FROM parcel FOR UPDATE;
SELECT id FROM parcels FOR UPDATE;
SELECT id FROM picked JOIN parcel USING (id) FOR UPDATE;
UPDATE picked SET id = 3 WHERE id IN (SELECT id FROM parcel FOR UPDATE);
BEGIN ISOLATION LEVEL REPEATABLE READ;
SELECT id FROM picked FOR UPDATE;
COMMIT;
