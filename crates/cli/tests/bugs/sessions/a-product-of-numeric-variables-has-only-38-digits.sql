-- An unconstrained numeric in a variable or an argument is computed with as if it were a literal, so a long product fails with 22003.
CREATE FUNCTION orderings(n int) RETURNS numeric LANGUAGE plpgsql AS $$
DECLARE product numeric := 1; BEGIN FOR i IN 1..n LOOP product := product * i; END LOOP; RETURN product; END $$;
SELECT orderings(40);
CREATE FUNCTION squared(it numeric) RETURNS numeric LANGUAGE plpgsql AS $$ BEGIN RETURN it * it; END $$;
CREATE TABLE amount (it numeric);
INSERT INTO amount VALUES (1e30), (1.5);
SELECT squared(it) FROM amount;
