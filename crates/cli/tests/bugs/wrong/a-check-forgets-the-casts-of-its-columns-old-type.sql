-- After ALTER COLUMN ... TYPE, a check is read as it was written, for the new type. PostgreSQL keeps the casts that the old type implied.
-- So other rows pass it, and some changes of type are refused.
-- Cause: a stored check has only the casts that were written.
CREATE TABLE parcel (id int, weight numeric CHECK (weight / 2 <= 2));
ALTER TABLE parcel ALTER weight TYPE int;
INSERT INTO parcel VALUES (1, 5);
CREATE TABLE crate (id int, weight numeric CHECK (weight <= '9.5'));
ALTER TABLE crate ALTER weight TYPE int;
CREATE TABLE dock (id int, code varchar(5) CHECK (code < '5'));
ALTER TABLE dock ALTER code TYPE int USING code::int;
INSERT INTO dock VALUES (1, 10);
