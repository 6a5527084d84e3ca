-- A sum or product of variables and arguments may have more than 38 digits.
CREATE FUNCTION orderings(n int) RETURNS numeric LANGUAGE plpgsql AS $$
DECLARE product numeric := 1; BEGIN FOR i IN 1..n LOOP product := product * i; END LOOP; RETURN product; END $$;
SELECT orderings(40);
CREATE FUNCTION squared(it numeric) RETURNS numeric LANGUAGE plpgsql AS $$ BEGIN RETURN it * it; END $$;
CREATE TABLE amount (it numeric);
INSERT INTO amount VALUES (1e30), (1.5);
SELECT squared(it) FROM amount;
CREATE FUNCTION compounded(principal numeric, rate numeric, months int) RETURNS numeric LANGUAGE plpgsql AS $$
BEGIN FOR i IN 1..months LOOP principal := (principal + 10) * (1 + rate) - 0.5; END LOOP; RETURN principal; END $$;
SELECT compounded(it, 0.0125, 36), round(compounded(it, 0.0125, 36), 2) FROM amount;
SELECT compounded(99999999999999999999999999999999999999, 0, 1);
