-- A PL/pgSQL parameter or output whose type is a domain over numeric(p, s) keeps every digit that is assigned to it, so sums of money come out
-- otherwise than in PostgreSQL, and are stored so. Splitting 100.00 into three instalments gives 33.33 three times, and a rest of 0.00
-- instead of 0.01. A procedure's output, and a PREPARE parameter of such a domain, are not rounded at all.
-- A declared variable of the same domain is rounded.
CREATE DOMAIN amount AS numeric(12, 2);

-- The control: a declared variable.
CREATE FUNCTION rest_of(total amount, parts int) RETURNS amount LANGUAGE plpgsql AS $$
DECLARE
    instalment amount;
BEGIN
    instalment := total / parts;
    RETURN total - instalment * parts;
END $$;
SELECT rest_of(100, 3);

CREATE FUNCTION split(total amount, parts int, OUT instalment amount, OUT rest amount) LANGUAGE plpgsql AS $$
BEGIN
    instalment := total / parts;
    rest := total - instalment * parts;
END $$;
CREATE TABLE plan AS SELECT * FROM split(100, 3);
SELECT * FROM plan;

CREATE PROCEDURE add_tax(INOUT price amount) LANGUAGE plpgsql AS $$BEGIN price := price * 1.19; END$$;
CALL add_tax(9.99);

PREPARE twice(amount) AS SELECT $1 * 2;
EXECUTE twice(1.005);
