-- NULLIF of an unconstrained numeric and a real compared them as reals, and gave a real, which has 7 digits. `=` compares them as doubles.
CREATE TABLE charge (id int, amount numeric, waived real) DISTRIBUTED BY (id);
INSERT INTO charge VALUES (1, 1234567.89, 0), (2, 16777217, 16777216), (3, 0.1, 0.1), (4, 0.5, 0.5), (5, 1, NULL);

SELECT id, nullif(amount, waived), nullif(amount / 4, 0::real) FROM charge;
SELECT id FROM charge WHERE nullif(amount, waived) IS NULL;

-- These were right.
SELECT id, nullif(waived, amount), nullif(amount::numeric(12, 2), waived), nullif(id, waived), nullif(waived, waived), nullif('0.5', waived) FROM charge;
