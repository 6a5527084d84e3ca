-- Two values of a row draw from a sequence, the first under COALESCE and the second under `format` too, and a VOLATILE
-- PL/pgSQL function follows. The second draws first, so the numbers are stored the other way round.
-- Promise: a result equals PostgreSQL's, which computes the values from left to right.
-- Cause: crates/sql/src/routine/earlier_effects.rs computed the `format` beforehand, effects and all.
-- Control: the first INSERT, which has no call, agrees.
CREATE SEQUENCE ticket_number;
CREATE TABLE ticket (outward bigint, back text, office int);
CREATE TABLE ticket_sale (office int);
CREATE FUNCTION note_sale() RETURNS int LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO ticket_sale VALUES (1);
    RETURN 1;
END $$;
INSERT INTO ticket VALUES (coalesce(NULL, nextval('ticket_number')), format('T%s', coalesce(NULL, nextval('ticket_number'))), 1) RETURNING *;
INSERT INTO ticket VALUES (coalesce(NULL, nextval('ticket_number')), format('T%s', coalesce(NULL, nextval('ticket_number'))), note_sale()) RETURNING *;
