-- A statement with many calls has several made for each binding. Each is still made once, and effects keep their order.
CREATE SEQUENCE ticket;
CREATE TABLE log (n int);
CREATE TABLE kept (a int, b bigint);
CREATE FUNCTION twice(n bigint) RETURNS bigint IMMUTABLE STRICT LANGUAGE plpgsql AS $$ BEGIN RETURN 2 * n; END $$;
CREATE FUNCTION noted(v bigint) RETURNS bigint STRICT LANGUAGE plpgsql AS $$
BEGIN INSERT INTO log VALUES (v); RETURN (SELECT sum(n) FROM log); END $$;
CREATE FUNCTION drawn(v bigint) RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN 1000 * v + nextval('ticket'); END $$;

INSERT INTO kept VALUES
    (1, noted(twice(1))), (2, noted(twice(2))), (3, noted(twice(3))), (4, noted(twice(4))),
    (5, noted(twice(5))), (6, noted(twice(6))), (7, noted(twice(7))), (8, noted(twice(8))),
    (9, noted(twice(9))), (10, noted(twice(10))), (11, noted(twice(11))), (12, noted(twice(12))),
    (13, noted(twice(13))), (14, noted(twice(14)));
SELECT * FROM kept ORDER BY a;
SELECT setval('ticket', 1);
VALUES
    (twice(twice(1)), drawn(1)), (twice(twice(2)), drawn(2)), (twice(twice(3)), drawn(3)), (twice(twice(4)), drawn(4)),
    (twice(twice(5)), drawn(5)), (twice(twice(6)), drawn(6)), (twice(twice(7)), drawn(7)), (twice(twice(8)), drawn(8)),
    (twice(twice(9)), drawn(9)), (twice(twice(10)), drawn(10)), (twice(twice(11)), drawn(11)), (twice(twice(12)), drawn(12)),
    (twice(twice(13)), drawn(13)), (twice(twice(14)), drawn(14));
SELECT setval('ticket', 1);
VALUES
    (drawn(1), twice(nextval('ticket'))), (drawn(2), twice(nextval('ticket'))), (drawn(3), twice(nextval('ticket'))), (drawn(4), twice(nextval('ticket'))),
    (drawn(5), twice(nextval('ticket'))), (drawn(6), twice(nextval('ticket'))), (drawn(7), twice(nextval('ticket'))), (drawn(8), twice(nextval('ticket'))),
    (drawn(9), twice(nextval('ticket'))), (drawn(10), twice(nextval('ticket'))), (drawn(11), twice(nextval('ticket'))), (drawn(12), twice(nextval('ticket'))),
    (drawn(13), twice(nextval('ticket'))), (drawn(14), twice(nextval('ticket')));
SELECT setval('ticket', 1);
VALUES
    (drawn(1), twice(1)), (drawn(2), twice(2)), (drawn(3), twice(3)), (drawn(4), twice(4)),
    (drawn(5), twice(5)), (drawn(6), twice(6)), (drawn(7), twice(7)), (drawn(8), twice(8)),
    (drawn(9), twice(9)), (drawn(10), twice(10)), (drawn(11), twice(11)), (drawn(12), twice(12)),
    (drawn(13), twice(13)), (drawn(14), twice(14));
SELECT * FROM (VALUES
    (twice(1), twice(twice(1) + 1)), (twice(2), twice(twice(2) + 1)), (twice(3), twice(twice(3) + 1)), (twice(4), twice(twice(4) + 1)),
    (twice(5), twice(twice(5) + 1)), (twice(6), twice(twice(6) + 1)), (twice(7), twice(twice(7) + 1)), (twice(8), twice(twice(8) + 1)),
    (twice(9), twice(twice(9) + 1)), (twice(10), twice(twice(10) + 1)), (twice(11), twice(twice(11) + 1)), (twice(12), twice(twice(12) + 1)),
    (twice(13), twice(twice(13) + 1)), (twice(14), twice(twice(14) + 1))) v;
