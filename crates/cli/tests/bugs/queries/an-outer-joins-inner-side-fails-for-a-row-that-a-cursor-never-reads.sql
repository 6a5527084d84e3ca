-- The inner side of an outer join is computed whole, so it fails for the third row though only the first is read.
BEGIN;
DECLARE shares CURSOR FOR
    SELECT share FROM generate_series(1, 5) i LEFT JOIN (SELECT k, 6 / (3 - k) AS share FROM generate_series(1, 5) k) q ON k = i;
FETCH 1 shares;
ROLLBACK;
