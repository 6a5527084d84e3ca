-- A dump that is made with --inserts writes a stored quotient as a literal. After the restore, a product of it fails with 22003.
-- Cause: only a value that a quotient went into could be rounded, and a literal counted as exact.
CREATE TABLE fare (rate numeric, kg numeric);
INSERT INTO fare VALUES (0.33333333333333333333333333333333333333, 12.5), (0.66666666666666666666666666666666666667, 7.25);
SELECT round(sum(rate * kg), 2) FROM fare;
